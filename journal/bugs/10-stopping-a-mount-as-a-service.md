# 10. Stopping a mount as a service lost closed files, and exited with 0

## How it showed
systemd sends SIGTERM to every process of a service. With the `fuse` driver, a file that had been written and closed was gone at the
next mount, and `parvol mount` had exited with 0.

## Cause
nbdfuse ended at the signal, so the writes of the unmount failed. `umount` succeeds all the same. The end of nbdfuse was also the sign
that the file system had let go, so a death could not be told from a clean end.

## Fix
Every program that the mount runs starts with SIGTERM, SIGINT and SIGHUP blocked. A child keeps the loop device open, so nbdfuse outlives
the file system. After the unmount the device must answer a flush, with either driver, or the command says what was lost and exits with 1.
`syncfs` before the unmount would miss the writes of the unmount itself, and would wait through a stall although the mount is busy.

## Test
`a_signal_to_all_its_processes_loses_nothing` and `an_unmount_whose_writes_fail_is_a_failure` in `parvol/tests/mount.rs`. Without the fix,
the first loses its mount or its file, and the second exits with 0.
