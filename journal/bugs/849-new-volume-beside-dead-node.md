# 849. With a node down, a volume made just after the last was deleted waits

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
One of three nodes is down. The only volume is deleted, and another is made at once. It does not attach.

## Cause
From reading the code: a node without replicas has no peers, and counts as isolated (`continuity.rs`). Unless the manager has heard that it is empty, its next replicas begin untrusted.

## Fix
None yet. What could be tried: found no chunk on such a node until it has reported that it is empty.

## Tests
`testing/cases/protocol/new-volume-beside-dead-node.py` is expected to fail.
