# 127. A seal waited for room on an incomplete follower that held trimmed data

## How it showed
In seed 431507029232 of the simulator, which also showed [bug 125](125-suspect-beside-a-full-follower.md), the full follower held 13 MiB of a chunk
that had 7.5 MiB of data. It had no room for the undecided writes, so the chunk answered nothing. The same happened with the third voter down.
This broke C11, by which freeing space must bring service back.

## Cause
The follower had missed trims. A new leader cuts the copy to a full follower short at once, before that copy has carried them, and it sent an incomplete
follower no other copy until it served. To serve, it needed the room that those trims would have freed.

## Fix
A leader whose seal lacks a majority with room starts a copy to an incomplete follower that is full. That copy sends its trims, and holds back its data until the leader serves.
No rule of voting, committing or cutting short has changed, and a follower that was behind the log was already sent a copy before the seal.

## Test
In `node/tests/scenarios/suspect_and_full.rs`: `a_missed_trim_makes_room_for_undecided_writes_while_a_voter_is_down` and the three tests after it.

An independent review saw the first three fail without the new copy, and the fourth fail when its data is not held back. It also ran about 320 random series of failures
beside a full follower, with and without the fix. None lost a write, and 41 stalled less often with the fix. One stalled only with it, on [bug 125](125-suspect-beside-a-full-follower.md):
the suspect's vote came just after the election was won, so the leader did not learn from it that the write was committed. With other timing, that series stalls without the fix too.

## What did not work
An ordinary copy. Its data took the room that an operator had just made, before the leader had heard of that room, and the stall went on.
`a_copy_does_not_take_the_room_that_is_added_for_undecided_writes` fails in that way.
