# 2461. A snapshot during a planned move left no host running the database

## How it showed
An [independent check](../independent-checks-of-standbys-and-rollbacks.md) moved a volume back and forth while it took a snapshot each second. By the sixth move all standbys waited, until an operator moved it again. No release has standbys.

## Cause
A snapshot of a free volume takes an epoch. The manager took any later epoch for another owner and dropped the move, and so did the old host, which therefore did not take the volume back.

## Fix
Both compare the last epoch that may have had an owner, as a mount's new gateway already did. A standby whose claim loses its epoch to a snapshot tries again, where it used to exit.
The claim itself still names the exact epoch, since that is what makes a late request fail.

## Test
`a_planned_move_outlasts_an_epoch_that_has_no_owner` in `manager/tests/owners.rs`, and `a_snapshot_is_no_other_owner` in `parvol/src/mount/standby/decision.rs`.
