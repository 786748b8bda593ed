# 860. With hundreds of snapshots, an interrupted rebuild barely moves

**This bug is open.**

## How it showed
An independent test of snapshots found it in 0.2.0.
A rebuild of a volume with 200 snapshots is interrupted once. Its copies keep failing, and the new node is called down again and again. With 50 it is only slow.

## Cause
Verified by stack samples: at each start the follower lists its own changes in one turn, through every layer (`own_changes.rs`). Several at once exceed `peer_timeout`, which fails them all.

## Fix
None yet. What could be tried: spread the list over turns, and skip it for a resumed pass.

## Tests
`testing/cases/snapshots/many-snapshots-rebuild-loops.py` is expected to fail.
