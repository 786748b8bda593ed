# 882. `volume verify` hung if its volume was deleted

## How it showed
Found by an independent test of backups, on 0.2.0. A volume was deleted during `volume verify`, which then printed nothing for minutes.

## Cause
`admin/verify.rs` ignored every error of its refresh, and the scan repeats each refusal for a minute.

## Fix
The command fails as soon as the name is gone, or is another volume's.

## Tests
`testing/cases/backups/verify-hangs-on-deleted-volume.py`.

## Cost
None.
