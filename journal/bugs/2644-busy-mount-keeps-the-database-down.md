# 2644. One open file kept a standby's database down for good

## How it showed
Two independent tests of 0.4.0 left `tail -f` or a shell on a standby's volume, and then killed PostgreSQL or moved the volume. No host ran the database after a minute, and health was ok.

## Cause
The standby waited for its mounts without limit, and a busy mount waits until it is free. A mount that had lost its volume waited too, so its host never stood by again.

## Fix
Once the command has ended, a mount that stays busy for 5 s syncs its file system and cuts the other users off, as at a takeover. It then releases the volume, and counts as having stopped in good order.
The mount keeps that time, and not the standby. Only the mount can tell a busy file system from an unmount that waits for a majority, which must not be cut short (C7). The sync waits through a stall as well.

**The cost:** a program that still writes there, such as a copy, is killed. A standby with no command still waits, since the user may be the database.

## Test
`a_standby_whose_command_has_ended_does_not_wait_long_for_other_users` in `parvol/tests/mount/nesting.rs`, and the guest's test of [2641](2641-unmount-under-a-command.md).
