# 1242. `backup prune` could delete the last backup that restores

## How it showed
An independent test of the operator's tools tried a lead of [bug 1060](1060-bad-inode-blocks-backups.md). An increment and a `--full` of one snapshot both finish, and the full one loses a pack.
`prune --keep 1` deleted the earlier backup, and none restored afterwards. No release has it.

## Cause
`prune` counted whichever twin was whole, and a restore reads only the full one.

## Fix
It counts only the one that a restore reads (`restores_from` in `backup/src/prune.rs`). It costs nothing.

## Test
`an_increment_does_not_count_for_its_broken_full_twin` in `backup/tests/backup/retention.rs`.
