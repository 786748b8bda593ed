# 852. A new disk that starts before a recovery is shut out after it

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
The metadata is lost, and a node starts on a new disk before the recovery. Afterwards `status` calls it down, and its chunks stay on two copies.

## Cause
Verified: the empty manager gives its new cluster id to the first node that calls (`cluster/staleness.rs`), and the recovery leaves that node out.

## Fix
None yet. What could be tried: let a disk that never held a replica change its cluster.

## Tests
`testing/cases/operator/new-disk-joins-empty-metadata.py` is expected to fail.
