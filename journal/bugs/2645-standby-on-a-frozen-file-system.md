# 2645. A standby never stopped on a frozen file system

## How it showed
An independent test of the database's host, on 0.4.0, ran `fsfreeze` and then stopped a standby. PostgreSQL's shutdown still waited after 45 s.

## Cause
A standby's mounts heard of a stop only after the command had ended, so the fix of [2020](2020-stop-of-a-frozen-file-system.md) was not reached.

## Fix
While its command is stopping, the standby has its mounts thaw their file systems every 2 s.

## Test
`a_standby_stops_although_its_file_system_is_frozen` in `parvol/tests/mount/nesting.rs`.
