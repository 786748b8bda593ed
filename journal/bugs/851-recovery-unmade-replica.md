# 851. After a recovery, a chunk waits if one node never made its replica

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A volume is made or grown while a node is down, and then power and the metadata are lost. After the recovery a chunk has no leader, with all nodes up.

## Cause
The two restarted replicas are untrusted, and need the third. That is not made until the recovered record is verified, which took a leader or reports of all three.

## Fix
The recovery itself verifies a chunk that has never moved, if it finds two founders, and the third's disk has had no orders as late as theirs. That node cannot have destroyed its replica.

Verifying on any majority, as first proposed, is not safe. The third may have been removed in a move that one of the two missed and the other's old disk has forgotten.

## Tests
`a_recovery_has_a_missing_replica_made_only_if_its_node_never_heard_of_it` in `manager/tests/repair/recoveries.rs`, and `testing/cases/operator/recovery-unmade-replica.py`.
