# 1940. A rebuild can gain little while snapshots are deleted every second

## How it showed
`a_rebuild_keeps_its_progress_while_snapshots_are_rotated` rebuilds 16 MiB over a link of 4 MiB/s, and deletes a snapshot after every 3 MiB. It passes in the safe mode under seed 1.
In the waived mode under that seed, and in both modes under seed 2, no pass has ended after nine deletions. Each deletion ends a pass, and the log says "a resync failed, and will start again".

## Cause
A deletion failed the pass at once. Up to a second's worth of pieces was then still on the link. Their answers were ignored, so the next pass sent them again, and met the next deletion. The fix of [bug 862](862-rotation-restarts-rebuild.md) was thus incomplete.

## Fix
After a deletion the pass sends nothing more, and fails once its pieces are answered (`Pass::drain`). One that is paused for room fails at once, as before, since the deletion may free that room.

## Test
`a_rebuild_keeps_its_progress_over_a_slow_link_too` in `node/tests/scenarios/snapshots.rs`, under four seeds.
