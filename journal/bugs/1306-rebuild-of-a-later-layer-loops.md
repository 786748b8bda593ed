# 1306. An interrupted rebuild can loop if most of the data is newer than the oldest snapshot

## How it showed
An independent test of the fixes of 860 and 861 found it, in 9 of 9 runs on an overloaded machine. 0.2.0 has it too.
A volume gets a snapshot, 240 MiB of scattered blocks, and five more snapshots. A rebuild is interrupted once, by a restart or a new leader. After 60 to 152 s, up to 2.9 GiB had been sent and the chunk was still on two copies.

## Cause
The follower gave one list of its changes for all layers, so the leader went over the large layer's ranges in every other.
It was then judged slow and handed over, and the next leader started again.

## Fix
If that list is not empty, the leader asks for each layer's part of it as it begins the layer (`ListChanges`).
This replaces the pass that ended after its first layer to get a shorter list ([861](861-resync-fills-follower.md)). Doing that after every layer would not have helped the layers below the large one.

## Cost
A round trip for each layer, and two messages at level 2. At level 1 the one list is still used.

## Tests
`a_rebuild_that_starts_again_goes_over_a_large_layer_only_once` in `node/tests/scenarios/snapshots.rs`: 7.6 s of virtual time without the fix, and 1.7 s with it.
`testing/cases/store/rebuild-of-a-later-layer-loops.py` is the original case.
