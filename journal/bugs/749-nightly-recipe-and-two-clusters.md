# 749. The nightly recipe deleted another cluster's backups

## How it showed
Found by an independent test of backups, on 0.2.0. Two clusters backed up a volume `db` to one URL. Seven nights after the first was lost, the second had deleted all of its backups.

## Cause
The recipe selected by name.

## Fix
[`backup prune`](740-nightly-recipe-deleted-good-backups.md) takes only backups whose records name this cluster and this volume's id. Refusing a second source was not chosen: a restored volume is one, and must be able to back up.

## Tests
`the_nightly_recipe_keeps_seven_complete_backups_and_those_of_another_cluster` in `parvol/tests/copies/backups.rs` runs the block of the manual.

## Cost
Pruning needs the cluster. The backups of a volume that is gone must be deleted by hand.
