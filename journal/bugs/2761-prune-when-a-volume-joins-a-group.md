# 2761. When a volume joined a group, pruning deleted every whole night

## How it showed
An independent check of the fix of [2607](2607-prune-breaks-groups.md) backed `db` up alone on two nights, and then with `wal`, whose upload was killed on two nights. `--keep 2` deleted the first two, and left none that could be restored.

## Cause
A later night had to have the earlier night's volumes, but not its own.

## Fix
A night with a member that has begun and does not count displaces nothing. A member may also fail before it has any record, which only the recorded group shows. Such a night displaces only others that lack a member too. If it displaced none, members that go to different URLs would never be pruned.

The cost: with different URLs, the last backups that record no group stay, with a warning. A night of 0.4.0 whose member left no record still passes for whole.

## Test
`whole_nights_stay_while_the_backups_of_a_volume_that_has_joined_fail` in `backup/tests/backup/retention.rs`.
