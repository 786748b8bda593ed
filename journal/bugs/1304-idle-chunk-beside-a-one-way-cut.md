# 1304. A chunk can stay without a leader beside a one-way cut during a move

**This bug is open.** It loses nothing.

## How it showed
The audit's part `mixed` met it once, on an overloaded machine. One node's calls to its peers were lost, and the manager was restarted.
A chunk was being moved, since another node had lost large packets until just before. A chunk that only the gateway's checks of health used had no leader for 20 s, until the cut ended.
`status` said in turn that it was changing leaders and that it was waiting for an election.

The same part met it again on ced69e96, at a load of 107 on 32 cores, and a client's read waited 19 s. The cut had lasted 2 s and the chunk was serving when the new manager began to move a sound replica, probably the leader.
The node that could not call was one of the two that were to stay, so an election needed all three others. The chunk lost its leader within a second, and served a second after the cut ended.

It showed again on 8406554b. Two of four more runs met it, at a load of 101, with waits of 10 s and 19 s. Their nodes logged every election's messages and timeouts.

## Cause
The leaving replica is elected, and at once hands over again. In the run that waited 19 s, the group went through 72 terms.

1. The leader is the voter to be removed, so it hands over (`next_step` in `group/membership.rs`).
2. Its successor has three of four votes within milliseconds, but its roll call waits for the mute voter. That one answers pings, so it is lost only after seconds.
3. The successor times out after about 0.3 s and withdraws, since `ask_silent_voters_again` prolongs only a roll call that is `HANG_UP` old.
4. The leaving replica wins within milliseconds, and hands over to the same successor at once. Hearing that leader has ended the successor's roll call, so its wait begins again.

The pause after a failed transfer, and the turn of the next successor, are part of a leader's state and end with its term.

The logs show all four steps. They do not show why the leaving replica's own roll call ends at once. Probably the mute node's answer, which goes back along the asker's connection (`node/src/roll_call.rs`), reaches it and not the successor.

## Fixes to try
- A replica remembers its transfer beyond the term. If it is the next to lead, that transfer has failed: it pauses, serves, and then tries another successor.
- Find out why the mute node's answer does not reach the successor.

## What was tried
- The audit's `mixed`, changed to repeat the last two faults and the new manager five times on twelve chunks. Every promise held.
- 935 directed runs of the simulator, in which a leader or a follower cannot call, and another node is drained up to 9 s later, half of them with a new manager. No read waited over 2 s.
- 1,500 runs in which the cut begins at a random instant of a move under load, and 1,500 in which the leader is drained just after the cut, with slow disks and short pauses. None stalled.

## Test
It has no expected failure, since only the audit on a loaded machine reproduces it, and not every time. `an_idle_chunk_serves_while_it_moves_beside_a_node_that_cannot_call` in `sim/tests/scenarios/moves.rs` has those faults, and passes.
