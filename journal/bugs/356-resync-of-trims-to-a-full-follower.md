# 356. A full follower that has missed only trims never ends its resync

**This bug is open.** It loses nothing.

## How it showed
Two followers have no spare room and no memory for their index, and take a flood of trims. All three nodes restart while one is still behind. That one stays in its resync, and the next owner waits.
It happened at 2 of 14 timings. It was first taken for [bug 125](125-suspect-beside-a-full-follower.md), although the owner is attached.

## Probable cause
This is from an independent review's reading, and has not been confirmed.
Since the fix of [383](383-resync-leaves-a-forked-write.md), a follower lists what it has changed itself. With a cold index it lists whole leaves of 4 MiB (`resync/own_changes.rs`), so the leader sends unchanged data,
for which the follower has no room. `has_missed_only_trims` assumes that no data is sent, and so forbids cutting the resync short.

To confirm it, run the test with `ResyncOnlyLeadersChanges` planted. The follower should wait for its index instead of listing whole leaves.

## What to do
Make room.

## Test
`known_issue_restarting_every_node_stalls_beside_a_full_follower_that_is_behind` in `node/tests/scenarios/hostile/journal.rs`.
