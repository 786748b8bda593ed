# 882. `volume verify` hangs if its volume is deleted

**This bug is open.**

## How it showed
An independent test of backups found it in 0.2.0.
A volume is deleted during `volume verify`. The command prints nothing for minutes.

## Cause
From reading the code: `admin/verify.rs` ignores every error of its refresh, and the scan repeats each refusal for a minute.

## Fix
None yet. What could be tried: end the command on `NotFound`.

## Tests
`testing/cases/backups/verify-hangs-on-deleted-volume.py` is expected to fail.
