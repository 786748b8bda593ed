# 1902. A drain beside a node that cannot call can hold up writes for over 2 s

**This bug is open.** It loses nothing.

## How it showed
With [separate random streams](../random-streams.patch), `a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer` fails. Node 2's own calls are lost from the moment that the leader, node 3, is drained.
Nobody is elected in the next 3 s, and a write waits longer than the test's 2 s. Without that patch the test passes. The longest wait in 24 variants was 1.24 s, where node 3 was elected again 2.2 s after the drain began.

## Cause
Not traced. The leader probably hands over to node 2, and the other two are slow to elect one of themselves afterwards.

## Test
That one, in `sim/tests/scenarios/moves.rs`, with the patch. No seed is known that fails without it.
