# 863. Frequent snapshots can keep the scrub in one chunk

**This bug is open.**

## How it showed
An independent test of snapshots found it in 0.2.0.
A chunk takes scattered writes and frequent snapshots. The scrub never gets past it, so damage in the node's later chunks is not found.

## Cause
From reading the code: the scrub pays for 256 KiB for each extent of each layer, and leaves a chunk only from its top layer (`schedule/scrub.rs`). Layers come faster than it ends them.

## Fix
None yet. What could be tried: read only a layer's own extents, and fix the last layer on entering a chunk.

## Tests
`testing/cases/snapshots/scrub-never-leaves-chunk.py` is expected to fail.
