# 1520. A takeover of XFS on the same host failed after it had stopped the database

## How it showed
An independent test of mounts ran `mount --force` on the owner's own host, while a shell had its directory in the old mount. The database was killed, and the new mount failed with "wrong fs type".

## Cause
XFS refuses a file system whose UUID is mounted already. Only snapshots were mounted with `nouuid`.

## Fix
Every XFS is. The check guards against two writers on one disk, which fencing prevents. It costs nothing.

The same test noted that the advice for a busy mount ran `fuser` on a mount point that may be gone. It now names the device.

## Test
`xfs_is_taken_over_on_the_host_where_its_old_mount_is_still_busy` in `parvol/tests/mount/loss.rs`.
