# 92. A full node's replicas, and a drain beside them, waited for a node that had recovered

## How it showed
Seed 228920004566 of the simulator. A node had been deaf for a minute and had lost all its replicas. It was sound again and empty, but for ten minutes
the replicas that were behind on two full nodes did not move to it, and a drain of a third node did not begin.

## Cause
A failing node that has no replicas cannot show that it works, so it is avoided until its trial. Only repair tried such a node at once
([bug 59](59-drain-beside-a-recovered-node.md)), and a full node's replicas are moved by balancing. A drain waits while another member of the chunk is behind.

## Fix
If a full node's replicas have no other place, balancing tries an avoided node (`manager/src/cluster/balance/bytes.rs`). The old member stays until the
new one has caught up, and that makes the node sound again. A trial that fails is called off, so it would be repeated without end. Therefore the node gets
one replica at a time, only while it has no stuck member, and no sooner than 30 s after it last failed.

## Test
In `manager/tests/space.rs`, `the_replicas_of_a_full_node_do_not_wait_for_the_trial_of_a_node_that_has_recovered` finds two chunks degraded without the fix.
`a_full_node_tries_a_failing_node_with_one_replica_at_a_time` bounds the trials of a node that still does not work.
