# 2608. After a rename, pruning reached the old backups under neither name

## How it showed
An independent test against outside reports renamed a volume. Pruning the new name left the earlier backups, and the old name was no volume. They stayed for good. It lost nothing.

## Cause
Pruning checked a backup's identity, but looked only under the volume's present name.

## Fix
It looks under every name. One snapshot that is backed up under two counts once. A repeated pruning also frees what an interrupted one left under a name that has no backup any more.

## Test
`backups_under_an_earlier_name_count_and_expire_also_if_pruning_is_interrupted` in `backup/tests/backup/retention.rs`.
