# 865. A leader whose disk fails only reads can stall writes for ten minutes

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
The leader's disk takes writes and fails reads, its index is not cached, and the load only writes. Writes stop for ten minutes, and `status` names no node.

## Cause
From reading the code: changes to unreadable leaves count as backlog (`paging.rs`) until no write is admitted. The store does not tell the node that its reads fail, so nothing moves the lead.

## Fix
None yet. What could be tried: report such a store as stalled, like a hung disk.

## Tests
`testing/cases/store/unreadable-index-stalls-leader.py` is expected to fail.
