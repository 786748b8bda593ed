# 851. After a recovery, a chunk waits if one node never made its replica

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A volume is made or grown while a node is down, and then power and the metadata are lost. After the recovery a chunk has no leader, with all nodes up.

## Cause
From reading the code: the two restarted replicas need the third. It is not made until the record is verified, which takes a leader or all three (`cluster/staleness.rs`).

## Fix
None yet. What could be tried: verify a record once all its nodes have reported and a majority agrees.

## Tests
`testing/cases/operator/recovery-unmade-replica.py` is expected to fail.
