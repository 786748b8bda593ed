# 863. Frequent snapshots can keep the scrub in one chunk

## How it showed
An independent test of snapshots found it in 0.2.0.
A chunk takes scattered writes and frequent snapshots. The scrub never gets past it, so damage in the node's later chunks is not found.

## Cause
From reading the code: the scrub pays for 256 KiB for each extent of each layer, and leaves a chunk only from its top layer (`schedule/scrub.rs`). Layers come faster than it ends them.

## Fix
The scrub reads each 4 MiB in all layers before it goes on, and takes only the layers that were there when it began on them. Above the oldest layer, a read ends with that layer's own last extent in it.

## Tests
`testing/cases/snapshots/scrub-never-leaves-chunk.py`, and `the_scrub_gets_past_a_chunk_whose_layers_come_faster_than_it_reads_them` in `node/tests/scenarios/snapshots.rs`.
