# 1549. No backup can be deleted from a file system that has no room for another name

**This bug is open.**

## How it showed
The fix of [bug 769](769-filled-by-another-file.md) left it. Other files have filled the backups' file system, and the directory's own block is full too. `backup delete` fails.

## Cause
A deletion must add its record before it removes anything.

## What was tried
The first two were tried with a script on a full XFS, in eight full directories with names of eight lengths.

| Way | Result |
|---|---|
| Rename the `start` record to `deleted` | `ENOSPC` in all eight |
| Remove `start`, then link `deleted` to the manifest | It worked in seven. In the eighth the longer name did not fit, so the backup would have lost a record without being deleted |
| Remove the manifest first, whose name is longer | Rejected on reading `collect.rs`: a deleted base without a manifest keeps no objects for an increment that is still running |

## Test
`--directories` in `testing/cases/backups/filled-by-another-file.py`.
