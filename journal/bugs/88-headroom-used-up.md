# 88. Reads, trims and moves can wait once a full replica's headroom is too small

**This bug is open.** It was stated as a limit of C11, which has no such exception.

## How it showed
One replica is full and another is down. If the writes that were in flight, or the trims that follow, do not fit the full replica's
[headroom](../../docs/internals/protocol.md#space), the chunk answers nothing, reads included. Short trims, a new chunk and a change of members likewise wait
once two replicas have used theirs up. The writes in flight now fit its [standby room](../standby-room.md), unless the store is under 576 MiB,
that room is used up, or more than one node has failed.

Short trims can also leave a full store without a third of its journal's reserve ([bug 121](121-trim-refused-for-good.md)). That replica then takes no long trim
that frees less than 28 KiB at its ends, unless they hold no data, until something else frees space. Such a trim waits if that replica leads, or if a majority needs it.

## Cause
A new leader may not answer for an undecided write alone (C1), so a second replica must store it. The space that is kept for that is bounded.

## Fix
Its commonest form is fixed, as [bug 1180](1180-long-writes-outrun-a-full-node.md). [standby-room.md](../standby-room.md) has the attempts that did not end the rest.
A larger headroom would only move the bound. Nothing is lost, and the chunk goes on when the absent node returns or room is made.

## Test
`known_issue_reads_stall_while_a_full_follower_lacks_the_headroom_for_an_undecided_write` in `node/tests/scenarios/full_and_failed.rs`.
`known_issue_a_trim_that_frees_little_waits_after_short_trims_have_used_the_reserve` in `store/tests/store/space.rs`.
`known_issue_walks_reach_states_in_which_a_full_voter_cannot_stand_in` in `model/tests/scenarios/standby.rs`.
