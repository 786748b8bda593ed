# 1074. At level 1, two replicas that may have diverged wait for each other

It came with the guard of [bug 700](700-sound-replica-erased.md). 0.2.0 serves here, by an erasure that can lose writes.

## How it showed
An independent test of upgrades found it, in 3 runs of 3. Before `cluster upgrade`, two leaders in turn crash with a page that no follower got, and the owner vouches each time.
The chunk then has no leader with all three nodes up. Trust and restarts do not help. `parvol cluster upgrade` does at once, but it ends the way back to 0.2.0.

## Cause
At level 1 neither follower may be mended, and neither can say what it holds. The leader assumes `Holding::UNKNOWN`: each may hold everything, and surely holds nothing. So `may_erase` fails for both.

## Fix
A replica is mended at level 1 too, with no new message or record. It asks by an ack that says `Joining`, and the old `Diverged`. A leader of 0.2.0 resets it, as it always did.
The mark of an unfinished mend now names a term that no history has, so 0.2.0 takes such a disk to have diverged. That was checked by reading 0.2.0's code.

Sending the leader both bounds needs level 2. The prefix in `Diverged` is no such bound: it counts entries that are not synced, or that the leader's term history drops.

## Cost
A follower that still runs 0.2.0 cannot be mended, which is [bug 705](705-diverged-replica-waits-for-the-third.md). So `status` still names the upgrade for a chunk that elects nobody.

## Test
`two_that_may_have_diverged_are_mended_at_either_level` in `model/tests/scenarios/mending.rs`.
The advice has `status_names_the_upgrade_for_a_chunk_that_elects_nobody_at_level_1` in `manager/tests/versions.rs`.
