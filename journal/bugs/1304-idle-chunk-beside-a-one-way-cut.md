# 1304. A chunk can stay without a leader beside a one-way cut during a move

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

The mute node's answer to a roll call goes back along the asker's connection (`node/src/roll_call.rs`). But a node that cannot call is isolated, and proves no new connection.
So a replica whose connections to it are older than the cut hears it, and one that has dialled since does not.

## Fix
A replica remembers a needed transfer beyond the term. If it is the next to lead, that transfer has failed: it pauses, serves, and then tries another successor.
In 16 directed runs, 15 had a read that waited over 20 s. With the fix, and the new replica in the gateway's layout, the longest wait was 6.6 s.

## What was tried
None of these showed it, since the successor's connections were as old as the leader's.
- The audit's `mixed`, changed to repeat the last two faults and the new manager five times on twelve chunks. Every promise held.
- 935 directed runs of the simulator, in which a leader or a follower cannot call, and another node is drained up to 9 s later, half of them with a new manager. No read waited over 2 s.
- 1,500 runs in which the cut begins at a random instant of a move under load, and 1,500 in which the leader is drained just after the cut, with slow disks and short pauses. None stalled.

## Test
`a_chunk_serves_although_only_its_leaving_leader_is_elected_at_once` in `node/tests/scenarios/mute_voter.rs`, and `a_leaving_leader_that_is_elected_again_serves_and_then_tries_another_successor` in `model/tests/scenarios/removal.rs`.
