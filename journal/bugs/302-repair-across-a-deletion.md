# 302. A repair that was answered after its snapshot's deletion undid later writes

## How it showed
Seed 1000000000485 of the simulator read old data from the volume itself. The leader had found damage in a snapshot, and deleted that snapshot between its request for the blocks and the answer.

## Cause
The answer went to whichever layer had the damaged one's first slot. After the merge that was the next layer, which held later writes. A repair is one step in the model, which could not show this.

## Fix
An answer is dropped if its layer ends later than when it was asked for. The range is then asked for again.

## Test
`a_repair_that_is_answered_after_its_snapshots_deletion_undoes_no_write` in `node/tests/scenarios/snapshots.rs`.
