# 1902. A drain beside a node that cannot call can hold up writes for over 2 s

**This bug is open.** It loses nothing.

## How it showed
With [separate random streams](../random-streams.patch), `a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer` fails. Node 2's own calls are lost from the moment that the leader, node 3, is drained.
Nobody is elected in the next 3 s, and a write waits longer than the test's 2 s. Without that patch the test passes. The longest wait in 24 variants was 1.24 s, where node 3 was elected again 2.2 s after the drain began.

## Cause
Not traced. The leader probably hands over to node 2, and the other two are slow to elect one of themselves afterwards.

## Test
`known_issue_a_drain_beside_a_follower_that_cannot_call_holds_up_a_write` in `sim/tests/scenarios/moves.rs` plays that scenario under one seed after another, and needs no patch.
Of the first 128 seeds, five had a write that waited 2.8 to 4.3 s: 21, 46, 49, 77 and 125. In each it was node 2 that could not call, and the first write that waited.
