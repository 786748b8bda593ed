# 1063. A chunk that one node never made waits if another misses the recovery

## How it showed
An independent test of the fixes to the manager found it, and 0.2.0 has it too.
A volume grows while a node is down, and the metadata is then lost. A second node returns only after the recovery. The new chunk has no leader, with all nodes up.

## Cause
From reading the code: the fix of bug 851 needs both other replicas during the recovery itself.

## Fix
The manager applies the same rule to the inventories that it takes after a recovery (`awaits_an_unmade_replica` in `cluster/inventories.rs`), whichever node was late. It costs nothing.
It keeps those in memory, which leaves [bug 1245](1245-unmade-replica-and-a-new-manager.md).

## Tests
`an_unmade_replica_is_made_although_a_node_missed_the_recovery` in `manager/tests/repair/recoveries.rs`, and `testing/cases/operator/unmade-replica-and-a-late-node.py`.
