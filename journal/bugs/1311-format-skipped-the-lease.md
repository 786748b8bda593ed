# 1311. `mount --format` did not wait for the old host's lease

## How it showed
The guest's test of MariaDB's units failed in 5 of 8 runs: the volume was not released at power-off. The guest's log then showed, in passing runs too, a gateway that ended with "File exists" some seconds after the mount.

## Cause
It came with the fix of [789](789-cut-off-host-answers-from-its-cache.md). The end of the check for a blank volume opened the front end at once, so a takeover with `--format`, which the unit passes, served while the old host could still answer.
The end of the wait then opened it again, and that ended the gateway. That this also lost the release, when it fell into the shutdown, is inferred.

## Fix
The front end opens only when both have ended. Such a takeover now takes the 7 s of any other.

## Test
`a_takeover_that_may_format_outlasts_the_lease_too` in `parvol/tests/mount/lease.rs`.
