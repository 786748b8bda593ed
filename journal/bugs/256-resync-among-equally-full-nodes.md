# 256. A follower is resynced although the others are as full

**This bug is open.** It costs a resync of some MiB, and no answer.

## How it showed
`large_overwrites_on_nodes_that_are_nearly_full_need_no_copy` failed when the fix of [153](153-write-from-before-a-restore.md) made frames a few bytes longer. No command was refused in it.
Of 16 seeds of the network it failed on 2 with that fix, and on 3 without. So that test had passed by the luck of its timing.

## Cause
1. A follower is left behind once it has been full for four timeouts, even if the leader found no majority with room in any of them.
2. A leader can have released entries that both followers lack. This was seen and not traced. A guess is that it released them as a follower that was short of room, and was then handed the lead.

## What did not work
Counting such a timeout half, or not at all, left 1 of the 16 seeds failing. Where that was traced, it was by the second cause. Neither change was kept.

## Test
`known_issue_with_some_timings_those_overwrites_need_a_resync` in `node/tests/scenarios/space.rs`. The test before it allows 5 resyncs in 16 timings, and must allow none once this is fixed.
