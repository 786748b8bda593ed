# 301. A second repair could bring back trimmed data

## How it showed
The largest search of the model of layers found it. It was not reproduced in the node. A replica that is behind repairs a block from one that has applied a freeze, a trim and the snapshot's deletion,
and so gets zeroes. It applies the freeze and then the trim, which finds nothing to hide. A second repair, of the frozen layer and from a third replica, puts the old data under the top layer.

## Cause
A repair asked for blocks no newer than the layer's freeze, even if the layer had already shown later changes.

## Fix
It asks for all that the layer has shown. No replica can give that, so the damage waits for the deletion, which is already in the log.

## Test
`a_second_repair_does_not_bring_back_what_a_trim_found_gone` in `model/src/snapshots/layers.rs`, and `make prove ARGS=snapshots`. Both are of the model. The test in `node/src/replica/block_repair.rs` holds the node's rule on a real store, and fails if a repair asks for no more than the freeze.
