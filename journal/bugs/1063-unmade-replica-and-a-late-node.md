# 1063. A chunk that one node never made waits if another misses the recovery

**This bug is open.**

## How it showed
An independent test of the fixes to the manager found it, and 0.2.0 has it too.
A volume grows while a node is down, and the metadata is then lost. A second node returns only after the recovery. The new chunk has no leader, with all nodes up.

## Cause
From reading the code: the fix of bug 851 needs both other replicas during the recovery itself.

## Fix
None yet. What could be tried: apply it when the late inventory arrives.

## Tests
`testing/cases/operator/unmade-replica-and-a-late-node.py` is expected to fail.
