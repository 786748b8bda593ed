# 1561. A takeover killed a writer whose overlay only seemed to be on the volume

## How it showed
In an independent test, a container saw the volume at the path where the host stored the container's overlay. The fix of [1506](1506-writers-behind-overlayfs-or-a-loop-device.md) caused it, so no release has it.

## Cause
A path from before `pivot_root` was looked up in the table from after it. A loop device's path, or a symbolic link, could mislead in the same way.

## Fix
A path only names a candidate, which the file systems must confirm.

- An overlay must report the same total and free blocks and inodes as the volume's file system does at that moment. Only a twin with equal counts, behind a misleading path, would still be mistaken.
- A loop device must report the device and inode of the file on the volume. Once XFS has shut down, both questions must fail with EIO.

## Cost
A writer is missed if that cannot be confirmed ([1154](1154-users-that-outlive-a-takeover.md)). A candidate's loop device is opened, which can wait, but only on the thread that examines its user.

## Test
`a_writer_whose_overlay_or_image_only_seems_to_be_on_the_volume_is_spared` in `parvol/tests/mount/eviction.rs`.
