# 754. `backup verify` named only 100 objects

## How it showed
Found by an independent test of backups, on 0.2.0. Of 120 damaged packs it named 100, also with `--json`.

## Cause
The list had a limit that the manual did not state.

## Fix
It names all.

## Tests
`verify_names_every_loss_however_many_there_are` in `backup/tests/backup/damage.rs`.

## Cost
Some hundred bytes of memory for each lost object.
