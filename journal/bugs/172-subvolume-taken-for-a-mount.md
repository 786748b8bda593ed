# 172. A btrfs subvolume was refused as a mount point

## How it showed
`mount` said that something was mounted on an empty subvolume.

## Cause
It compared the directory's device number with its parent's. A subvolume has a number of its own, and a bind mount may have its parent's.

## Fix
It looks in the kernel's table of mounts.

## Test
`a_btrfs_subvolume_is_accepted_and_a_bind_mount_is_refused` in `parvol/tests/mount/start.rs`, which failed before the fix.
