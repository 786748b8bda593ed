# 861. An interrupted rebuild of a volume with snapshots can fill the new node

## How it showed
An independent test of snapshots found it in 0.2.0.
A node restarts while scattered data with snapshots is copied to it. It becomes full, and the repair stays blocked.

## Cause
From reading the code: the leader sends the follower's own changes in every layer, and the follower stores zeroes for each gap although no layer has data there (`resync/sink.rs`).

## Fix
For a gap that already reads as zeroes, the follower stores only the stamp. The trims that go ahead of the pieces made such zeroes too, and are now left out where the layer has nothing to free.
The node then had room, but the script still ran out of time: the leader went over the whole chunk in each of 20 layers. So a pass with such a list ends after its first layer, and is resumed with the shorter list of [860](860-many-snapshots-rebuild-loops.md).

## Cost
Each gap above a snapshot is looked up in the index. One whose leaf has yet to be read is stored as before, since waiting for a small cache could stop the copy.

## Tests
`a_follower_that_restarts_in_a_rebuild_stores_no_zeroes_over_holes` in `node/tests/scenarios/snapshots.rs`, and `testing/cases/snapshots/resync-fills-follower.py`.
