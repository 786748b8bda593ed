# 1074. At level 1, two replicas that may have diverged wait for each other

**This bug is open.** It came with the guard of [bug 700](700-sound-replica-erased.md). 0.2.0 serves here, by an erasure that can lose writes.

## How it showed
An independent test of upgrades found it, in 3 runs of 3. Before `cluster upgrade`, two leaders in turn crash with a page that no follower got, and the owner vouches each time.
The chunk then has no leader with all three nodes up. Trust and restarts do not help. `parvol cluster upgrade` does at once, but it ends the way back to 0.2.0.

## Cause
At level 1 neither follower may be mended, and neither can say what it holds. The leader assumes `Holding::UNKNOWN`: each may hold everything, and surely holds nothing. So `may_erase` fails for both.

## What was done
At level 1, `status` names `parvol cluster upgrade` for a chunk that waits for a leader.

A fix must bring the leader both bounds. The message that has them needs level 2, and [bug 700](700-sound-replica-erased.md) says why no old field can take their place.
The prefix in `Diverged` is no such bound: it counts entries that are not synced, or that the leader's term history drops.

## Test
`known_issue_at_level_1_two_that_may_have_diverged_wait_for_each_other` in `model/tests/scenarios/mending.rs`.
The advice has `status_names_the_upgrade_for_a_chunk_that_elects_nobody_at_level_1` in `manager/tests/versions.rs`.
