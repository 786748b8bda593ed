# 1549. No backup can be deleted from a file system that has no room for another name

**This bug is open.**

## How it showed
The fix of [bug 769](769-filled-by-another-file.md) left it. Other files have filled the backups' file system, and the directory's own block is full too. `backup delete` fails.

## Cause
A deletion must add its record before it removes anything. Renaming another record into its place might need no room, but would change what an interrupted deletion leaves. It was not tried.

## Test
`--directories` in `testing/cases/backups/filled-by-another-file.py`.
