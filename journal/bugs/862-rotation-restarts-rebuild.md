# 862. A rebuild never ends while snapshots are rotated quickly

## How it showed
An independent test of snapshots found it in 0.2.0.
The oldest snapshot is deleted more often than a chunk can be copied. The chunk stays on two copies.

## Cause
From reading the code: a deletion fails the pass, which is resumed only if its layer still exists (`resync/pass.rs`). The oldest layer holds nearly all the data.

## Fix
Both sides merge the deleted layer into the next. The pass resumes there, with what was left of the old layer and what has changed after its slot.
That needs the shorter list of [860](860-many-snapshots-rebuild-loops.md), and so level 2. Otherwise the follower asks again for all that it has been sent.

## Tests
`a_rebuild_keeps_its_progress_while_snapshots_are_rotated` in `node/tests/scenarios/snapshots.rs`, and `testing/cases/snapshots/rotation-restarts-rebuild.py`.
The first version of the test passed without the fix: `copy_rate` did not slow a copy beside so few requests, so it ended before the first deletion.
