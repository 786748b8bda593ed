# 1614. `node trust` accepts an older copy of a disk if a still older one has run before it

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 2 runs on Monday's copy of its disk, catches up, and takes a write that node 3 misses. Node 1 stops, and Tuesday's copy is put into node 2.
`status` advises plain trust, which loses the write, with no change of manager as in [bug 1466](1466-older-copies-that-pass.md). If Monday's copy never runs, the trust is refused.

## Cause
`note_position` lowers the disk's position to that of Monday's copy, and Tuesday's opens above it (`cluster/older_disks.rs`).

## Fix
A node also reports the revision of the node spec that its store was opened with. Each start makes a revision, so Monday's copy stores a later one than Tuesday's has. A disk that opens below its last reported revision is an older copy.

Positions alone cannot tell Tuesday's copy from a restart of Monday's. The id of the previous run was rejected too: it is reported before it is durable, so a crash would pass for a restore.

## Cost
One more number in a report at level 2.

## Test
`an_older_copy_is_found_although_a_still_older_one_has_run` in `manager/tests/repair/older_disks.rs`.
