# 100. A copy does not end while its chunk is written faster than it is copied

## How it showed
Partial round 987542307 of `make faults` failed at 862d78d. With every disk limited to 40 MiB/s, 32 MiB of one chunk were rewritten as fast as possible,
and that chunk's lost replica was not rebuilt in 90 s. Its leader finished over 50 passes and sent 2 GB. The chunk was whole within seconds of the load's end.
The round floods a chunk that has lost no replica if there is one, and placement is not fixed by the seed. So it does not always meet the bug.

## Cause
Each pass sends what was written during the one before, and the copy ends once the leader's log still holds all that was written during a pass. That log is
256 MiB, or an eighth of a small store. [Bug 26](26-writes-starve-other-work.md) gave copies a share of the disk, but nothing slows the chunk's own
writers, so the passes need not shrink.

In that round 19 passes also failed. Such failures were traced in a similar run, and are harmless. A pass had ended within the log, and the leader had sent
those entries. It then released them before they were acknowledged, and began another pass. The follower stored them, reached that pass's checkpoint by
its log, and refused the rest, as it should. The leader now logs when a follower ends a pass.

## Fix
After two passes that did not shrink by a quarter, the leader admits the chunk's writes at half the rate at which the follower stores data, until the follower has
caught up with the log too (`node/src/resync/throttle.rs`). Writes wait before they have a slot, in their order of arrival. Reads and fences do not wait.
Urgent writes and trims pass the others while they take no more than half of what is admitted.

The leader does not wait for a follower that is down, full, hung, or slower than an eighth of the writes or than 2 MiB/s (C7). If eight passes in a row do not shrink,
it reports that follower as stuck, so that a manager replaces the replica (C13). [The architecture](../../docs/internals/architecture.md#a-copy-under-load) has the details.

This costs speed. A flooded chunk can run at a sixteenth of its rate until the copy ends, and then goes at the follower's rate ([505](505-slower-follower-under-a-flood.md)).
Beside a very slow follower its writes pause for about a second at each attempt, which is once a minute in the long run.
Writes that are not urgent wait for all that came before them, which took up to 9 s behind 32 MiB.

## Test
`a_copy_ends_while_its_chunk_is_written_faster_than_it_is_copied` in `node/tests/scenarios/slow_disks.rs`, and `node/tests/scenarios/outrun_copies.rs`.
Without the fix, the copy does not end. With 30 s of grace instead of 1 s, the writer waits too long for a hung follower.

On real processes, round 987542307 passes unchanged. A variant that always floods a chunk with a lost replica once failed and once took 85 s to repair it without the fix, and twice took 25 s with it,
of which 20 s are `repair_wait`.

The simulator's writes are too small to be slowed. An independent review ran it with the thresholds lowered, and with writes held for half of the time, and it found no wrong answer.
`slowed_writes_recover_once_the_follower_is_full` shows that a full follower ends the slowing. Without that rule the writes stay slow, since a copy that only overwrites goes on.

## What did not work
At first every write waited in one queue. An independent review found that a database's log then waited up to 9 s behind 32 MiB of other writes, each time that a slower follower
fell out of the log (C7). `a_log_does_not_wait_behind_slowed_writes` tests this.
