# 742. `--full` was ignored if the backup had been begun before

## How it showed
Found by an independent test of backups, on 0.2.0. An interrupted or finished increment was repeated with `--full`, as the cure for a damaged pack. The command succeeded, and the restore failed on that pack.

## Cause
The flag only chose the base of a new start record.

## Fix
With `--full`, an unfinished increment is not resumed: a full twin is made beside it. A complete increment is an error. Of two complete twins the full one is read, and an increment never deletes a full twin.

## Tests
`a_full_backup_shares_nothing_with_an_increment_of_the_same_snapshot` in `backup/tests/backup/damage.rs`. `an_increment_never_takes_the_place_of_a_full_backup_that_runs_beside_it` in `backup/tests/backup/interleavings.rs`.

## Cost
`--full` on a complete increment now fails.
