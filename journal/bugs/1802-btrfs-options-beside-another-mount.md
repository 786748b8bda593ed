# 1802. `mount --force` refused options of btrfs beside any other mount

## How it showed
An independent test of mounts ran `mount --force -o compress=zstd` on a host that had another volume mounted through `fuse`. The trial mount failed, and nothing was taken over. 0.2.0 does the same.

## Cause
`mkfs.btrfs` took the scratch device for a mounted one. It seems to compare loop devices by the names of their files, and those of all mounts are named `/`.

## Fix
The trial makes btrfs on the scratch file, before that becomes a device. The other file systems are still made on the device, since XFS takes its sector size from it.

## Test
`a_takeover_takes_options_of_btrfs_beside_another_mount` in `parvol/tests/mount/takeover.rs`.
