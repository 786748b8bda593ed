# 889. `node format` can format some disks and then fail

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A later device is read-only or too small. `node format` fails after it has formatted the earlier ones.

## Cause
From reading the code: `check` in `roles/node/format.rs` tests neither size nor whether a device can be written.

## Fix
None yet. What could be tried: test both before any disk is formatted.

## Tests
`testing/cases/operator/format-not-all-or-none.py` is expected to fail.
