# 783. A direct write can succeed after its mount has been killed

## How it showed
Found while [bug 776](776-direct-write-succeeds-after-a-fence.md) was fixed, by killing the mount in that bug's test. On XFS, a file had a buffered write on its way to the disk. Its next direct write returned 4096, with no disk under it.

## Cause
As in that bug, Linux takes the write into the page cache. The kernel fails the device as soon as the mount's process has gone, so nobody can shut the file system down first. By reading, a connection that is aborted from outside does the same.

## Fix
A mount starts a *sentinel* (`parvol/src/mount/sentinel.rs`), which holds the kernel's connection and the pipe of the device's guard. When the mount dies, the sentinel shuts the file system down and ends its writers, and only then lets the device fail.
That also ends the answers that a killed mount's database gave from its cache outside systemd, and the writers in a container that the unit's `mount-evict` missed after an unmount, which an independent test of the mount found.

If the sentinel is killed first, or the connection is aborted from outside, the kernel fails the device before any code of parvol can run. Only Linux can close that case.

## Tests
`no_direct_write_succeeds_after_the_mount_is_killed` and `the_writers_of_a_killed_mount_are_killed_too` in `parvol/tests/mount/loss.rs`.

## Cost
One more idle process for each mount.
