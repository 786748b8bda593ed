# 1547. A service's restart is refused after a snapshot and a change of manager

**This bug is open.**

## How it showed
The fix of [bug 790](790-restart-refused-needlessly.md) left it. A snapshot is taken while `parvol-attach@` is between its stop and its start, and then the manager changes. The service does not start.

## Cause
Only the manager's memory says that the snapshot's epoch had no owner. Storing that needs a new version of the volume's record, which was not tried.

## Test
`known_issue_a_new_manager_takes_the_epoch_of_a_snapshot_for_an_owners` in `crates/control/manager/tests/snapshots.rs`.
