# 881. No backup can be deleted from a full XFS directory

**This bug is open.**

## How it showed
An independent test of backups found it in 0.2.0.
Backups have filled an XFS file system. `backup delete` fails with "No space left on device".

## Cause
Verified: a deletion must create its record before it removes anything (`repository.rs`).

## Fix
None yet. What could be tried: keep a spare file, and give it up when the record finds no room.

## Tests
`testing/cases/backups/full-directory-cannot-be-emptied.py` is expected to fail.
