# 90. A copy on a very slow disk never ends, and stalls other chunks

**This bug is open.** It loses nothing, and a chunk with a sound majority goes on serving. It breaks C7's promise that I/O resumes when a majority may vote.

## How it showed
In the audit, a write waited 40 s during a repair while one node was down and the other disks did 128 KiB/s. In virtual time, with one disk at that speed:
1. The leader has the slow disk, and one follower is down. The other needs a copy of one chunk. That copy sends nothing, and a write to another chunk waits for minutes,
   longer each time. At 512 KiB/s the copy ends, and the longest wait is 4 s.
2. The follower that needs the copy has the slow disk. After 400 s it has been sent 332 MiB for a chunk of 16 MiB, and has not caught up. At 512 KiB/s the copy ends. A chunk that needs that follower
   meanwhile waits 87 s at 128 KiB/s, 22 s at 512 KiB/s and 11 s at 1 MiB/s.

## Cause
A pass of a copy keeps 2 MiB in flight whatever the disk's speed, which is 16 s of work for such a disk.
1. The follower gives each pass up after about 2 s. The next pass reads another 2 MiB while the earlier reads are still queued, so the queue grows by about 1 MiB a second.
2. The follower's disk counts as stalled before the pieces are acknowledged. That ends the pass, and the next one sends the same pieces.

## Fix
Not fixed. The window must shrink to what the slower disk does in a fraction of a second, and the reads of a failed pass must count against it.
Until then, replace the slow disk or bring the third node back.

## Test
In `node/tests/scenarios/slow_disks.rs`, `known_issue_a_copy_from_a_very_slow_disk_stalls_a_chunk_that_needs_that_disk` and `known_issue_a_copy_to_a_very_slow_disk_never_ends`
are expected to fail. `a_copy_to_or_from_a_very_slow_disk_stalls_no_chunk_that_has_a_sound_majority` passes.

## What did not work
Giving a pass 90 s instead of 5 s to make progress changed neither form.
