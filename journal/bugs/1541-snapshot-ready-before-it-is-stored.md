# 1541. A snapshot was listed, read or confirmed before any node had stored it

## How it showed
An independent test of the operator's tools found two forms, and 0.2.0 has both. The nodes are cut off from the manager. `snapshot create` waits, but `snapshot list` says ready, and the snapshot can be attached.
Or the manager dies, and its standby answers the command with success. A recovery from all nodes then has no such snapshot, or finds it half made and deletes it.

## Cause
Only the command's answer waited for the nodes. It used the test for a volume's size, by which a node in an earlier timeline counts if it reports that size.

## Fix
One function gives a snapshot's state to every caller, and says `creating` until a majority of chunk 0 has stored the list (`cluster/stored_changes.rs`). That compares revisions in any timeline.
During a move it needs both the voters and the target, where it had asked only the target. No snapshot begins before the last is stored, so a new manager doubts only a volume's last.
[metadata.md](../../docs/internals/metadata.md#what-waits-for-the-nodes) lists every kind of change.

## Cost
A new manager lists each volume's last snapshot as `creating` until it has heard two nodes of chunk 0. An attachment of such a snapshot waits, where it was refused.

## Test
`no_manager_calls_a_snapshot_ready_before_two_nodes_have_stored_that` in `manager/tests/snapshots.rs`.
