# 120. A copy crawls on a disk with a high latency

## How it showed
An independent review of the fix of [bug 90](90-copy-on-a-very-slow-disk.md). The third voter is dead, so the chunk waits for the copy, and one disk takes 1.5 s for each operation.
In virtual time, in seconds:

| Copy | With fixed limits | After bug 90 | Now |
|---|---|---|---|
| 512 KiB from the slow disk | 6 | 127 | 11 |
| 8 MiB from it | over 400 | over 400 | 19 |
| 512 KiB to it | 4 | 29 | 13 |
| 12 times 512 KiB to it | 41 | 270 | 42 |
| 8 MiB to it | 51 | over 400 | 60 |

## Cause
1. Copies could queue what the disk had moved in 0.4 s. Where an operation takes longer than that, the disk moves less than the queue in that time, so the queue fell to 32 KiB and stayed there.
2. A leader with such a disk counts as stalled during each read, and recovers after it. The follower gave the pass up at each recovery, in case its replies had been dropped.
   That mistake is older, but each new pass now began with the smallest window.

## Fix
1. The store estimates its disk's latency, and leaves out the time that the bytes in flight could explain (`store/src/latency.rs`). The queue is what the disk has moved in three times that latency, if that is over 0.4 s.
2. A follower keeps the pass when its leader recovers from a stall. Replies are dropped only while a peer is silent.
   No piece can be missed, since the leader ends a pass only once every piece has been acknowledged. If replies were lost and the leader was still stalled
   when it came back, the pass may now wait for its timeout of 5 s before it starts again.

A copy still starts small, which costs about six of the disk's operations in a row, or five round trips. So 512 KiB take 2.3 s with operations of 300 ms, and took under 1 s with fixed limits.
A latency that rises while over 128 KiB are in flight is noticed only once less is. A leader's disk that reads saturate gives a copy a smaller share than
with fixed limits: 16 MiB take 12 s instead of 9 s at 10 MiB/s, and 94 s instead of 45 s at 2 MiB/s. This fix does not change that.

## Test
In `node/tests/scenarios/slow_disks.rs`, `a_copy_from_a_disk_with_a_high_latency_reaches_its_full_window` and `a_copy_to_a_disk_with_a_high_latency_reaches_its_full_window` fail without the fix.
`a_copy_over_a_long_round_trip_reaches_its_full_window` and `a_copy_keeps_a_share_of_a_leaders_disk_that_reads_saturate` also pass without it.

## What did not work
Judging a piece's answer against the shortest round trip made no difference. A follower answers before its disk has written the piece, and a peer whose round trip is over 350 ms counts as silent.
