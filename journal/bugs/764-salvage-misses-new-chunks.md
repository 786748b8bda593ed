# 764. A salvage missed writes to space that was added meanwhile

## How it showed
Found by an independent test of backups and salvage, on 0.2.0. The volume grew during its salvage, and only its new chunks were written. The copy had the old size, and the command said that nothing was missing.

## Cause
The last check asked only the chunks of the first survey.

## Fix
That check, and each new survey, also compare the volume's id and size with the manager's.

## Tests
`a_volume_that_grows_meanwhile_is_not_salvaged` in `parvol/tests/copies/salvage.rs`.

## Cost
One more call of the manager. The unfinished copy has the old size, so it must be deleted.
