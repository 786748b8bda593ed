# 1506. Writers behind overlayfs or a loop device outlived a takeover

## How it showed
The manual of 0.2.0 stated it as a limit. It was part of [1154](1154-users-that-outlive-a-takeover.md), which has what remains.

## Cause
Their files belong to another file system, so neither the sentinel nor the evictor found them.

## Fix
The search follows an overlay's `upperdir` and a loop device's `backing_file`, and counts the users of those file systems too.

Both are only paths. Resolving one can hang, and fails once XFS has shut down. `LOOP_GET_STATUS64` is exact, but needs the device opened, which caused [1305](1305-mount-waits-for-anothers-device.md).
So the path is compared with the earlier mounts in the first table that lists the file system. A container that sees the volume at `/var/lib/docker` is thus not mistaken for one whose root is on it.

## Tests
`writers_behind_overlayfs_and_a_loop_device_are_suspended_and_then_killed` in `parvol/tests/mount/eviction.rs`, and the unit test in `mount/src/stacked.rs`.
