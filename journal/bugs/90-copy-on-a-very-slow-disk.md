# 90. A copy on a very slow disk never ends, and stalls other chunks

## How it showed
In the audit, a write waited 40 s during a repair while one node was down and the other disks did 128 KiB/s. In virtual time, with one disk at that speed:
1. The leader has the slow disk, and one follower is down. The other needs a copy of one chunk. That copy sends nothing, and a write to another chunk waits for minutes,
   longer each time. At 512 KiB/s the copy ends, and the longest wait is 4 s.
2. The follower that needs the copy has the slow disk. After 400 s it has been sent 332 MiB for a chunk of 16 MiB, and has not caught up. At 512 KiB/s the copy ends. A chunk that needs that follower
   meanwhile waits 87 s at 128 KiB/s, 22 s at 512 KiB/s and 11 s at 1 MiB/s.

## Cause
A pass of a copy kept 2 MiB in flight whatever the disk's speed, which is 16 s of work for such a disk.
1. The follower gives each pass up after about 2 s. The next pass reads another 2 MiB while the earlier reads are still queued, so the queue grows by about 1 MiB a second.
2. The follower's disk counts as stalled before the pieces are acknowledged. That ends the pass, and the next one sends the same pieces.

## Fix
- A node lets copies queue only what its disk has lately read and written, for anyone, in 0.4 s (`node/src/schedule/disk_speed.rs`). That limits the leader's reads, including
  those of failed passes, and the pieces that a follower takes from its socket.
- The window starts at 64 KiB, grows with each piece that is acknowledged within a second of its sending, and shrinks with each that is not
  (`node/src/resync/window.rs`). It starts again after a failed pass.
- Pieces shrink with both, so that neither disk counts as stalled because of one piece.

This may cost speed. A copy takes five round trips to reach its full window.
At first it also crawled on a disk with a high latency, for which the period is now longer than 0.4 s ([bug 120](120-copy-beside-a-high-latency.md)).
If a disk becomes very slow during a copy, what is already queued must still drain once.

## Test
In `node/tests/scenarios/slow_disks.rs`: `a_copy_from_a_very_slow_disk_stalls_no_chunk_that_needs_that_disk`, `a_copy_to_a_very_slow_disk_ends`,
`a_copy_goes_on_after_either_disk_has_become_very_slow` and `many_copies_share_a_very_slow_disk_with_a_chunk_that_needs_it`. Each fails without the fix.

## What did not work
Giving a pass 90 s instead of 5 s to make progress changed neither form.

Counting the first, short pieces of each pass as progress kept a leader in office whose link loses only long messages ([bug 99](99-suspect-leader-that-cannot-copy.md)).
They count only once the window is full or a second old.
