# 889. `node format` can format some disks and then fail

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A later device is read-only or too small. `node format` fails after it has formatted the earlier ones.

## Cause
From reading the code: `check` in `roles/node/format.rs` tests neither size nor whether a device can be written.

## Fix
A read-only device is refused before any disk is formatted. The size has been checked there since [bug 826](826-reload-with-a-mistake.md).
A disk can still fail while it is written, and the error then names those that were formatted before it.

## Tests
The case `operator/format-not-all-or-none.py`.
