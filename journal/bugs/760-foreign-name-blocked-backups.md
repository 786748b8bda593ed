# 760. One foreign file name blocked all backups

## How it showed
Found by an independent test of the libraries and services that parvol relies on, on 0.2.0. With a file `Icon\r` in the repository, `list`, `verify`, `restore` and `create` all failed.

## Cause
The library fails a whole listing for one name that it cannot represent.

## Fix
The listings of bugs [741](741-unreadable-record-counted-as-absent.md) and [748](748-truncated-listing.md) take any name.

## Tests
`foreign_files_are_ignored` in `backup/tests/backup/directories.rs`. `foreign_keys_are_ignored` in `backup/tests/backup/s3.rs`.

## Cost
None.
