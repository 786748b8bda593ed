# 881. No backup could be deleted from a full XFS directory

## How it showed
Found by an independent test of backups, on 0.2.0. Backups had filled an XFS file system, and `backup delete` failed with "No space left on device".

## Cause
A deletion must create its record before it removes anything.

## Fix
An object is given up if it leaves less than 2 MiB free. That is checked after it is synced and before it gets its name, so it holds for any number of writers.
A spare file was the other option, but a running backup could take its room before the deletion did. See also [769](769-filled-by-another-file.md).

## Tests
`testing/cases/backups/full-directory-cannot-be-emptied.py`.

## Cost
2 MiB of the file system.
