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
A full node is asked only at the next ping, so trims of any length can wait up to 50 ms for each refill, and only while the chunk depends on a full replica.
Once the spare room is really gone, long trims wait too, as they did before ([bug 88](88-headroom-used-up.md)). Fences and reads go on.

The follower still accepts every short trim, and each leader counts on all of its spare room. A trim is counted as 1 KiB and took about 300 bytes in the tests.
An independent review found no overrun with two leaders and up to 32 chunks on stores of 8 to 32 MiB. A second found none with up to 30 leaders on stores of 4 to 128 MiB,
also with trims in flight when the voter failed. It restarted the leaders on stores of up to 16 MiB, and the least that such a store had free was 960 KiB of 4 MiB.
Such floods do overdraw the spare room, so a takeover can wait for the absent voter, which is bug 88.

## Test
`a_flood_of_short_trims_does_not_overrun_the_journal_of_a_log_only_replica` in `node/tests/scenarios/full_and_failed.rs`. Without the fix, the node stops with that error.
`floods_of_short_trims_from_two_leaders_leave_room_for_a_takeover`, in the same file. Without the fix, the takeover gets no answer.
`floods_of_short_trims_from_eight_leaders_do_not_stop_a_full_node`, in the same file. Without the fix, the node stops.
