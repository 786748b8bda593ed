# 746. A destination that was mounted again lost packs

## How it showed
Found by an independent test of backups, on 0.2.0. It was unmounted for 2 s during a backup. The packs of that time went below the mount point, and the backup was called complete.

## Cause
Each object was written by its whole path, with missing parents made anew. Nothing checked the objects before the manifest.

## Fix
The directory is opened once, and all paths are resolved from that handle, so the unmount is refused. Every segment is also listed before the manifest is written.

## Tests
`a_backup_stays_in_the_directory_that_it_opened` in `backup/tests/backup/directories.rs`.

## Cost
A read and a listing for each segment that has data.
