# 860. With hundreds of snapshots, an interrupted rebuild barely moves

## How it showed
An independent test of snapshots found it in 0.2.0.
A rebuild of a volume with 200 snapshots is interrupted once. Its copies keep failing, and the new node is called down again and again. With 50 it is only slow.

## Cause
Verified by stack samples: at each start the follower lists its own changes in one turn, through every layer (`own_changes.rs`). Several at once exceed `peer_timeout`, which fails them all.

## Fix
The list visits each leaf of each layer once, and no longer asks every layer about every part of the chunk.
It also held all that the follower had just been sent, which the leader then went over again in every later layer. So for a resumed pass it covers only the layers above the last piece's: the leader's record has the rest.
Leaving the list out altogether would not do, since those layers may hold writes of another branch.

## Cost
The shorter list needs level 2. A leader of 0.2.0 drops its record when it deletes that layer.

## Tests
`a_resumed_rebuild_does_not_go_over_its_first_layer_again_in_every_other` in `node/tests/scenarios/snapshots.rs`, and `testing/cases/snapshots/many-snapshots-rebuild-loops.py`.
