# 1304. A chunk can stay without a leader beside a one-way cut during a move

**This bug is open.** It loses nothing.

## How it showed
The audit's part `mixed` met it once, on an overloaded machine. One node's calls to its peers were lost, and the manager was restarted.
A chunk was being moved, since another node had lost large packets until just before. A chunk that only the gateway's checks of health used had no leader for 20 s, until the cut ended.
`status` said in turn that it was changing leaders and that it was waiting for an election.

The same part met it again on ced69e96, at a load of 107 on 32 cores, and a client's read waited 19 s. The cut had lasted 2 s and the chunk was serving when the new manager began to move a sound replica, probably the leader.
The node that could not call was one of the two that were to stay, so an election needed all three others. The chunk lost its leader within a second, and served a second after the cut ended.
It showed once more on 8406554b, so the audit's default seed on an overloaded machine has met it in two runs of two.

## Cause
Not found. `status` changed about every 7 s, which is how long a leader that commits nothing stays. No node logged such a resignation, though.
Bugs 1202 and 1271 were fixed since, and concern elections beside such faults. It is not [1275](1275-candidates-depose-each-other.md), which real nodes cannot show.

## What was tried
- The audit's `mixed`, changed to repeat the last two faults and the new manager five times on twelve chunks. Every promise held.
- 935 directed runs of the simulator, in which a leader or a follower cannot call, and another node is drained up to 9 s later, half of them with a new manager. No read waited over 2 s.
- 1,500 runs in which the cut begins at a random instant of a move under load, and 1,500 in which the leader is drained just after the cut, with slow disks and short pauses. None stalled.

## Test
It has no expected failure, since nothing reproduces it on a quiet machine. `an_idle_chunk_serves_while_it_moves_beside_a_node_that_cannot_call` in `sim/tests/scenarios/moves.rs` has those faults, and passes.
