# 741. A read error made a deletion destroy another backup

## How it showed
Found by an independent test of backups, on 0.2.0. A disk could not read the inodes of a backup's records for a while. Deleting its base removed 16 of its 17 MiB.

## Cause
`object_store` leaves out of a listing each file whose `lstat` fails, whatever the error.

## Fix
Directories are read directly (`bucket/local.rs`), and only `ENOENT` means absent. As a second line of defence, a table whose writer has no records keeps all that it uses.

## Tests
`records_that_cannot_be_examined_are_not_absent` in `backup/tests/backup/directories.rs`. `a_deletion_spares_a_backup_whose_records_it_cannot_see` in `backup/tests/backup/damage.rs`.

## Cost
Our own code in place of the library's for directories, and one more listing in a deletion.
