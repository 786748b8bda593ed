# 769. No backup could be deleted from a file system that something else had filled

## How it showed
Found while fixing [881](881-full-directory-cannot-be-emptied.md), whose reserve does not help if another file takes it, or if 0.2.0 has filled the file system.

## Cause
A full XFS makes no new inode, so the `deleted` record could not be written.

## Fix
The record is then made as a hard link to the backup's start record. Only its name is ever read. If the directory's own block is full too, the deletion still fails, and some other file must go.

## Tests
`testing/cases/backups/filled-by-another-file.py`.

## Cost
None.
