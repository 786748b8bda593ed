# 92. A full node's replicas, and a drain beside them, wait for a node that has recovered

**This bug is open.** It delays C13.

## How it showed
Seed 228920004566 of the simulator. A node had been deaf for a minute and had lost all its replicas. It was sound again and empty, but the replicas that
were behind on two full nodes did not move to it, and a drain of a third node did not begin.

## Cause
A failing node that has no replicas cannot show that it works, so it is avoided until its trial. Only repair tries such a node at once
([bug 59](59-drain-beside-a-recovered-node.md)), and a full node's replicas are moved by balancing. A drain waits while another member of the chunk is behind.

## Fix
Not fixed. Nothing is lost, and the moves begin after at most ten minutes, or when the recovered node is restarted.

## Test
`known_issue_the_replicas_of_a_full_node_wait_for_the_trial_of_a_node_that_has_recovered` in `manager/tests/space.rs` is expected to fail.
