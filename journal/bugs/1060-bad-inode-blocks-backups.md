# 1060. One damaged inode blocked all new backups of a volume

## How it showed
An independent test of the fixes to backups found it. With one old pack's inode damaged, even `backup create --full` failed. The fix of bug 741 caused it, so no release has it.

## Cause
A listing failed if any of its files could not be examined.

## Fix
A pack, an index or a table is then listed with an unknown size. A backup that needs it must read it to count as stored. Records stay strict. A deletion still fails until the file system lets that file be removed.

## Test
`a_pack_that_cannot_be_examined_holds_up_no_other_backup` in `backup/tests/backup/directories.rs`.

## Also from that test
- `prune --snapshots` took an empty `--prefix`, as from an unset variable, and so any snapshot. It is refused.
- An increment that has filled its destination keeps its deleted base's data (bug 744). The error now says to delete it.
- The manual said that a salvage calls a full node's replica outdated. It lists that chunk as one that may be old, and the manual now says so.
- s3s-fs cannot continue a listing of over 1,000 directories, so a deletion there fails and frees nothing. That is the server's fault.
- By reading, and not tried: a damaged table that no manifest names blocks all collection, and `prune` may count a sound increment whose full twin is broken.
