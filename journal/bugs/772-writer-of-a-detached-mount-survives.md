# 772. The writers of a detached XFS or btrfs survived a takeover

## How it showed
The journal admitted it, and an independent test of the mount showed it: after `umount --lazy`, or bug 771, PostgreSQL answered a balance of 100 when the new owner had committed 0.

## Cause
A detached mount is in no table, so `statx` decided. XFS refuses that once it has shut down, and btrfs answers with a subvolume's number.

## Fix
A shut-down XFS still answers `statfs`, whose id is its block device. For btrfs, the `fdinfo` of an inotify watch shows the superblock's number, which counts only while the device is claimed. The shutdown can also go through an open file.

## What was rejected
Remembering the ids of the mount's copies misses one that is made and detached between two looks. And ids are used again, so it could kill a stranger.

## Test
`a_writer_is_killed_after_a_lazy_unmount_even_if_the_file_system_has_shut_down` in `parvol/tests/mount/loss.rs`, which failed before the fix.

## Cost
None.
