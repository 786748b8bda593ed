# 776. A direct write succeeded on a fenced mount

## How it showed
[The audit](../audit.md) saw it on XFS, put it down to Linux, and gave its log and its pages a file each. It has one file again.

## Cause
Once a file's write-back has failed, Linux takes the next direct write to it into the page cache and reports success. The gateway failed writes as soon as it was fenced, and the mount shut the file system down only afterwards.

## Fix
The order is reversed. A mount's gateway leaves refused writes unanswered. The mount shuts the file system down, and only then closes the connection. A second signal keeps the same order.
ext4's shutdown writes to the device, so it runs in a child process, and the mount goes on after a second.

A mount that is killed can do none of this, which is [bug 783](783-direct-write-after-a-killed-mount.md).

## Test
`no_direct_write_succeeds_on_a_fenced_mount` in `parvol/tests/mount/loss.rs`, which failed before the fix.

## Cost
On ext4, I/O fails and systemd is told a second later. The writers get their signal as early as before. Ending a request takes one more comparison.
