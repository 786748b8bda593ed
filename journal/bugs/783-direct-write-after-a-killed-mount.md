# 783. A direct write can succeed after its mount has been killed

**This bug is open.**

## How it showed
Found while [bug 776](776-direct-write-succeeds-after-a-fence.md) was fixed, by killing the mount in that bug's test. On XFS, a file had a buffered write on its way to the disk. Its next direct write returned 4096, with no disk under it.

## Cause
As in that bug, Linux takes the write into the page cache. The kernel fails the device as soon as the mount's process has gone, so nobody can shut the file system down first. By reading, a connection that is aborted from outside does the same.

## What would fix it
A process that outlives the mount would have to keep the connection open until the file system is shut down. That was not built, and would not help if it were killed too.

## Test
`known_issue_a_direct_write_succeeds_after_the_mount_is_killed` in `parvol/tests/mount/loss.rs`.
