# 1940. A rebuild can gain little while snapshots are deleted every second

**This bug is open.** It loses nothing.

## How it showed
`a_rebuild_keeps_its_progress_while_snapshots_are_rotated` rebuilds 16 MiB over a link of 4 MiB/s, and deletes a snapshot after every 3 MiB. It passes in the safe mode under seed 1.
In the waived mode under that seed, and in both modes under seed 2, no pass has ended after nine deletions. Each deletion ends a pass, and the log says "a resync failed, and will start again".

## Cause
Not traced. [Bug 1462's page](1462-damage-that-passes-for-torn.md) met the same failure, and found that each pass kept only 0.5 of its 3 MiB. The fix of [bug 862](862-rotation-restarts-rebuild.md) is thus incomplete.

## Test
`known_issue_so_it_does_over_a_slow_link` in `node/tests/scenarios/snapshots.rs`. The scenario passes if the leader paces the rebuild at the same rate, so what is lost is what was queued for the link.
