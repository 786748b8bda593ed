# 1547. A service's restart is refused after a snapshot and a change of manager

## How it showed
The fix of [bug 790](790-restart-refused-needlessly.md) left it. A snapshot is taken while `parvol-attach@` is between its stop and its start, and then the manager changes. The service does not start.

## Cause
Only the manager's memory said that the snapshot's epoch had no owner.

## Fix
Each volume has a new record, the notes on its epochs (`cluster/epoch_notes.rs`). The decision that takes an epoch for a snapshot notes it there.
A field in the volume's own record was rejected: that record is also in the middle of each replica's copy, so it would have needed a new format.

## Cost
Until `parvol cluster upgrade` has raised the level to 2, the notes are only in memory, since a manager of 0.2.0 could not load them. A recovery loses them.

## Tests
`a_new_manager_knows_that_the_epoch_of_a_snapshot_had_no_owner` in `manager/tests/snapshots.rs`, and `the_notes_on_epochs_are_stored_only_from_level_2` in `manager/tests/versions.rs`.
