# 862. A rebuild never ends while snapshots are rotated quickly

**This bug is open.**

## How it showed
An independent test of snapshots found it in 0.2.0.
The oldest snapshot is deleted more often than a chunk can be copied. The chunk stays on two copies.

## Cause
From reading the code: a deletion fails the pass, which is resumed only if its layer still exists (`resync/pass.rs`). The oldest layer holds nearly all the data.

## Fix
None yet. What could be tried: resume in the layer into which it was merged.

## Tests
`testing/cases/snapshots/rotation-restarts-rebuild.py` is expected to fail.
