# 1840. A resync from a leader that had yet to apply a snapshot's deletion could undo writes on its follower

## How it showed
An independent test of resyncs suspected it from the code. A scenario of whole nodes on virtual disks confirmed it: a follower that counted as in sync held a snapshot's bytes in place of a later, acknowledged write.
It has not been shown on real processes. It takes these steps:

1. One voter misses a snapshot and a later write, which the follower applies. So the follower's next resync starts before the freeze, in case of a fork.
2. That voter catches up, and the follower falls behind.
3. The leader deletes the snapshot and begins a resync, at which the follower merges the layer. The leader dies before the other voter knows that the deletion is committed.
4. That voter leads, and its resync still names the snapshot. The follower runs out of room, and the resync is cut short.
5. The next resync is interrupted before it reaches that write, and is planned anew.

## Cause
A half-installed resync may only make blocks newer. In step 4 the snapshot's blocks went into the merged layer, over later ones. A whole pass sends those again, but nothing recorded that they were missing.
Once the follower had learned that there was no fork, it asked only for what followed its own prefix.

## Fix
A follower that is offered a layer which it has merged first saves that its blocks are current only up to that freeze (`Group::expect_blocks_of`). It is log-only until a resync ends. No message or record changes, and the leader may run 0.2.0.

| Rejected | Why |
|---|---|
| Refusing the resync, or waiting for the deletion | The leader needs this follower to seal its term, and applies the deletion only then. |
| Asking only for what follows the freeze | A forked write before it would stay. |
| Merging only at the end of a resync | A full follower needs that room to get there. |

## Cost
After this race, the follower is sent all that was written since the freeze, and is no complete copy meanwhile. The path of a write is unchanged.

## Test
`a_leader_that_has_yet_to_apply_a_deletion_undoes_no_write_on_a_follower` in `node/tests/scenarios/snapshots.rs`. A first version passed without the fix, since it lacked step 5.
