# 1245. A chunk that one node never made waits if the manager changes before a late node returns

## How it showed
It is what the fix of [bug 1063](1063-unmade-replica-and-a-late-node.md) left, and its author's test of the manager showed it.
A volume is made or grown while a node is down, the metadata is lost, and one of the chunk's nodes misses the recovery. The manager then restarts before that node returns.

## Cause
The proof that a replica was never made compares the versions that the three nodes had before the recovery. A node spec overwrites a node's own, and only the first manager's memory kept it.

## Fix
The manager stores that version with a node's first inventory, before it gives that node a node spec (`state/compared/NODE`). The next recovery deletes these records.

## Cost
One write of the metadata for each node after a recovery. The record needs level 2. At level 1 the remedy is still `manager recover --no-other-nodes`, which `status` gives.

## Test
`an_unmade_replica_is_made_although_the_manager_changes_before_a_late_node_returns` in `manager/tests/repair/recoveries.rs`.
