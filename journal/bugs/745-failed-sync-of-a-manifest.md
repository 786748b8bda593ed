# 745. A failed sync of the manifest counted as success

## How it showed
Found by an independent test of backups, on 0.2.0. `fsync` of `records/` gave `EIO`, and the command exited with 0. After a new mount the backup was unfinished.

## Cause
Every error of the conditional write was taken for a lack of hard links. The fallback then found the manifest in the page cache.

## Fix
Only an unsupported `link` falls back. A backup is confirmed only after its directories are synced, also one that an earlier run wrote. New directories' parents are synced too.

## Tests
`an_object_whose_directory_cannot_be_synced_is_not_stored` in `backup/tests/backup/directories.rs`.

## Cost
Up to three more syncs for each object, of directories that are usually clean.
