# 868. A restart makes the scrub repeat all of a chunk's snapshots

## How it showed
An independent test of the store found it in 0.2.0.
A node restarts while it scrubs a chunk with snapshots. It repeats that chunk's layers, so damage is found later.

## Cause
From reading the code: the saved progress has the chunk and the offset, but no layer (`schedule/scrub.rs`).

## Fix
With [863](863-scrub-never-leaves-chunk.md), the scrub goes by offset first and by layer second, so the saved offset is all of its progress. To save the layer would have needed a new format.
A restart also repeats the layers of the 4 MiB that it was reading.

## Tests
`testing/cases/store/scrub-forgets-its-layer.py`, and `the_scrub_reaches_the_last_layer_of_a_node_that_keeps_restarting` in `node/tests/scenarios/snapshots.rs`.
