# 1245. A chunk that one node never made waits if the manager changes before a late node returns

**This bug is open.**

## How it showed
It is what the fix of [bug 1063](1063-unmade-replica-and-a-late-node.md) leaves, and a test of the manager shows it. It was not run on real processes.
A volume is made or grown while a node is down, the metadata is lost, and one of the chunk's nodes misses the recovery. The manager then restarts before that node returns.

## Cause
The proof that a replica was never made compares the versions that the three nodes had before the recovery. A node spec overwrites a node's own, and only the first manager's memory keeps it.

## Fix
None yet. The node's record would have to store that version, which is a new format. `status` gives the remedy, `manager recover --no-other-nodes`.

## Test
`known_issue_an_unmade_replica_waits_if_the_manager_changes_before_a_late_node_returns` in `manager/tests/repair/recoveries.rs`.
