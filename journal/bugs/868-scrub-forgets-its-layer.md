# 868. A restart makes the scrub repeat all of a chunk's snapshots

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
A node restarts while it scrubs a chunk with snapshots. It repeats that chunk's layers, so damage is found later.

## Cause
From reading the code: the saved progress has the chunk and the offset, but no layer (`schedule/scrub.rs`).

## Fix
None yet. What could be tried: save the layer too.

## Tests
`testing/cases/store/scrub-forgets-its-layer.py` is expected to fail.
