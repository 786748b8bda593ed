# 100. A copy does not end while its chunk is written faster than it is copied

**This bug is open.** It breaks C13 under load. It loses nothing, and the chunk serves from two copies meanwhile.

## How it showed
Partial round 987542307 of `make faults` failed at 862d78d. With every disk limited to 40 MiB/s, 32 MiB of one chunk were rewritten as fast as possible,
and that chunk's lost replica was not rebuilt in 90 s. Its leader finished over 50 passes and sent 2 GB. The chunk was whole within seconds of the load's end.
The round was not changed or run again, and a round of this kind can fail in the same way.

## Cause
Each pass sends what was written during the one before, and the copy ends once the leader's log still holds all that was written during a pass. That log is
256 MiB, or an eighth of a small store. [Bug 26](26-writes-starve-other-work.md) gave copies a share of the disk, but nothing slows the chunk's own
writers, so the passes need not shrink. In that round 19 passes also failed, for a reason that was not found.

## Fix
Not fixed. The leader must hold back the chunk's writes while passes do not shrink. Until then, reduce the load on that volume until `status` says ok.

## Test
`known_issue_a_copy_does_not_end_while_its_chunk_is_written_faster_than_it_is_copied` in `node/tests/scenarios/slow_disks.rs`. It needs a slower third disk,
since it has no other chunks to share that disk with.
