# 766. Foreign files could still be deleted, or block backups

## How it showed
Found in a review of the fix for [760](760-foreign-name-blocked-backups.md). A copy of a pack named `NAME#copy` was deleted with its backup, also by 0.2.0.
After the fix for [741](741-unreadable-record-counted-as-absent.md), a foreign link that could not be followed failed every command.

## Cause
Any suffix after `#` counted as a temporary file's. A listing examined each entry before it looked at the name.

## Fix
A name is ours only in exactly the form that parvol writes, and a listing does not examine any other. A file where a directory would be has no entries.

## Tests
`foreign_files_that_resemble_objects_or_cannot_be_examined_are_left_alone` in `backup/tests/backup/directories.rs`.

## Cost
None.
