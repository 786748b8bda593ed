# 1310. A log-only replica can begin a mend that never ends

## How it showed
An independent test of the mend found it, in 6 of 8 runs. 0.2.0 served in 8 of 8, so it came with the mend. It loses nothing.
One follower is full and log-only. The leader crashes with a write that nobody got, after a later trim was answered, and the other follower restarts. No read is answered, although the owner is attached.
The `node trust` that `status` advises does not end it. The old leader's return does.

## Cause
The old leader's resync had brought the later trim. The follower notes only the last slot of such blocks, so it took itself to show the dropped write too.
It asked for a mend, which had no room and could not be cut short. A reset was refused, since the old leader was not known to hold that trim.

## Fix
Nothing reads a log-only replica's blocks, and the resync that completes it replaces all that changed in them. So only its chunk state must be right.

- From level 2 on, it joins without a mend if the term history keeps that last slot and each entry that its chunk state shows (`may_ignore_holes_in` in `group/divergence.rs`). It keeps all its entries.
- Any other mend may be cut short like a resync, with the follower's consent (`may_cut_mend_short` in `group/redundancy.rs`).

A leader of 0.2.0 may leave a follower's own changes in a snapshot's layer. So level 1 has only the second rule, and only in a chunk without snapshots. What still waits is part of [bug 1034](1034-diverged-beside-log-only.md).
The path of a write is unchanged.

## What was rejected
| Option | Why not |
|---|---|
| Cutting the mend short, and nothing else | The follower refuses if it has the only second copy of an entry before the checkpoint. |
| Checking the level and the snapshots only on the leader | In the model, the leader cut the resync short before it had heard that it was a mend. |
| Dropping a log-only replica's note of foreign blocks | A dropped `Freeze` would leave its layer behind. If the last slot is kept, so is every earlier `Freeze`. |

The first rule needed the fix of [bug 1420](1420-checkpoint-under-an-older-note.md).

## Test
`a_log_only_replica_that_was_sent_blocks_past_a_dropped_write_stands_in` in `model/tests/scenarios/mending_when_full.rs`, at both levels.
`a_dropped_trim_that_outlasts_such_a_mend_goes_when_the_replica_is_completed` has a real rollback. The model's check of followers had to allow for such blocks ([changed tests](../changed-tests.md)).
