# 2640. With `--json`, a standby started its command after its mount had failed

## How it showed
An independent test of the database's host, on 0.4.0, had six standbys race for a free volume. In 10 of 182 lost races, the loser ran Redis on the bare mount point and acknowledged a synced write. The files that it left there then barred that host's takeovers.

## Cause
Any line on a mount's standard output counted as the news that it had mounted. With `--json`, a failure is printed there.

## Fix
A mount tells its standby through a socket, in a typed message that names the device. The command's first process then checks that this device is mounted there, and holds it: see [the design](../command-within-its-mounts.md). The standby no longer reads its mounts' output.

## Test
`nothing_that_a_mount_prints_makes_a_standby_start_its_command` in `parvol/tests/mount/nesting.rs`. A first version let a mount with `--json` fail ten times, and passed without the fix: the standby nearly always saw the exit first. The test now writes the line while the mount waits.
