# 747. A backup that was deleted while it ran came back as complete

## How it showed
Found by an independent test of backups, on 0.2.0. A volume's only backup was deleted while it ran. Its command wrote the manifest and was stopped. The repeat said that it was backed up already, and the restore failed.

## Cause
Deleting the last backup removed all records, the `deleted` one included. A manifest without a start then counted as complete.

## Fix
The `deleted` record of a backup without a manifest is never removed. A manifest without a start is listed as damaged. "Backed up already" is said only after the objects have been seen.

## Tests
`a_running_backup_that_is_deleted_and_then_killed_neither_returns_nor_keeps_its_space` in `backup/tests/backup/interleavings.rs`. `a_backup_that_has_lost_an_object_is_not_called_backed_up_already` in `backup/tests/backup/damage.rs`.

## Cost
An empty file stays for each backup that was deleted unfinished. The tests that demanded an empty repository now allow that file alone.
