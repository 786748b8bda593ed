# 12. An abandoned takeover recorded no owner while the old one still wrote

## How it showed
The owner was cut off from the manager. `attach --force` waited for a chunk, and was stopped with Ctrl-C. The volume was then listed with
no owner, and `volume delete` destroyed it without `--force`.

## Cause
A gateway released its volume whenever it ended, whether or not it had fenced the earlier owner.

## Fix
A gateway that was started with `--force` releases the volume only if it has been ready. Otherwise it says that the next attach needs `--force`.

## Test
`a_takeover_that_is_abandoned_does_not_leave_the_volume_without_an_owner` in `parvol/tests/commands.rs`. Without the fix, the owner is null.
