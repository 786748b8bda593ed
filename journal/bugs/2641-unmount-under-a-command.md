# 2641. A volume was unmounted and released while its command ran

## How it showed
An independent test of the database's host, on 0.4.0, sent SIGTERM to a standby and to its mounts, as a unit with systemd's default `KillMode` does. PostgreSQL had no log file open, so the log's volume was released. PostgreSQL made a new log in the bare directory and committed 100 rows, and its next start panicked.
The same came of a signal to the second of two mounts that share a cgroup, and of `umount`, also on a mount with a command of its own.

## Cause
Only an open file kept a mount from ending. Only a mount that had started the command itself waited for it, and only after a signal.

## Fix
The command's first process keeps each volume open, and mounts it on itself so that a lazy unmount leaves it. A standby's mounts pass signals on to the standby, which stops the command first. [the design](../command-within-its-mounts.md) has the options that lost.

## Test
In `parvol/tests/mount/nesting.rs`: `a_signal_to_any_of_a_standbys_processes_stops_the_command_before_its_mounts`, `a_mount_outlasts_the_command_of_another_that_has_the_same_cgroup` and `no_unmount_takes_a_volume_from_under_its_command`. On Debian's kernel: `a_standbys_command_lives_within_its_mounts_on_the_nbd_driver` in `parvol/tests/guest`.
