# 861. An interrupted rebuild of a volume with snapshots can fill the new node

**This bug is open.**

## How it showed
An independent test of snapshots found it in 0.2.0.
A node restarts while scattered data with snapshots is copied to it. It becomes full, and the repair stays blocked.

## Cause
From reading the code: the leader sends the follower's own changes in every layer, and the follower stores zeroes for each gap although no layer has data there (`resync/sink.rs`).

## Fix
None yet. What could be tried: record only the stamp for a gap that already reads as zeroes.

## Tests
`testing/cases/snapshots/resync-fills-follower.py` is expected to fail.
