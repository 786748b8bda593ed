# 1103. A replica that has a snapshot in another slot is erased without a guard

**This bug is fixed from level 3 on.** With [witnesses](../witnesses.md) one resume cannot freeze a snapshot in two slots. The test is `a_resumed_leader_freezes_no_snapshot_twice` in `node/tests/scenarios/snapshots.rs`. The rest of this page is about 0.3.0.

## How it showed
By reading. It is what remains of [704](704-fork-erased-without-a-guard.md). Both lives of a resumed leader freeze one snapshot, in different slots.
A follower of the losing branch then [empties itself](300-freeze-on-a-lost-branch.md) at the end of its resync, however few others hold the data.

## Cause
Its layers no longer show the snapshot. If it waited instead, it could be elected and serve a wrong one, and two such followers would wait for each other.

## What would fix it
A second resync that replaces, in each layer, all that the follower has changed since the fork.

## Test
`known_issue_a_replica_with_a_snapshot_in_another_slot_is_erased` in `node/tests/scenarios/snapshots.rs`.
