# 123. A flood of short trims overran the journal of an incomplete replica

## How it showed
Seed 278457013612 of the simulator, at d63d386 and also before the fix of bug 121. One voter was gone, and another was incomplete and nearly full.
It was sent about 9,400 trims of one sector in 25 ms, and its node later stopped with "metadata has outgrown its reserve".

## Cause
An incomplete replica keeps its log for the absent voter, so its leader admits a trim only while that node has spare room. The leader knows that room
from the answer to its last ping, less what it has spent since. But short trims that wait to commit are sent to a needed follower whether or not it has room, and
they were not counted as spent. An incomplete replica gets all its short trims that way. So until the next ping, any number were admitted against the same room.

## Fix
Those trims are still sent without a check, but now count as spent. Once the known room is used up, the leader asks again before it admits another.
That can cost a flood of short trims a round trip for each refill, and only while the chunk depends on a full replica.

## Test
`a_flood_of_short_trims_does_not_overrun_the_journal_of_an_incomplete_replica` in `node/tests/scenarios/full_and_failed.rs`. Without the fix, the node stops with that error.
