# 1034. A replica that has diverged and a log-only one do not serve without the third

**This bug is open.**

## How it showed
Seeds 2300000002008 and 2300000003882 of the simulator, on 0.2.0. One node was broken, and a chunk's other two replicas elected a leader again and again, also after `node trust`. Reads and takeovers waited. This breaks C7 and C11.

## Cause
An election after a vouch or a trust had dropped entries that a replica might have applied. Such a replica joins only once the leader has sent it new blocks.
In the first seed the leader was full and log-only, so it had none to send, as in [bug 984](984-doubt-beside-a-log-only-voter.md). In the second, the follower was the full one. It had received part of a copy from the broken node, and the leader did not reset it with that node away, much as in [bug 705](705-diverged-replica-waits-for-the-third.md).

## What was done
The second form is fixed where the other two hold all that the follower gives up.

- A mend that finds no room is cut short ([bug 1310](1310-log-only-replica-is-mended.md)).
- A log-only replica that needs a reset no longer claims to hold its whole applied prefix, but only its entries and the blocks that are current. That ended walk 6,000,002,914.

From level 3 on, a replica [knows what it has applied](../applied-marks.md). So each form now takes a disk that was really restored.

## What is left
- In the first form the follower has really applied a dropped entry, and neither replica has the data that this replaced. Only the third can answer for that range.
- A follower that has the only second copy of an entry before the checkpoint refuses to be cut short, as in [bug 75](75-full-follower-with-the-second-copy.md). At level 1, no mend is cut short in a chunk with snapshots.
- A mend is cut short by a leader whose term is then never sealed. The follower needs a reset, and so may wait for the third voter (walk 6,000,001,831, which passed before).

## Tests
`a_mend_that_finds_no_room_is_cut_short` in `model/tests/scenarios/mending_when_full.rs`.
The first form is `known_issue_a_replica_that_has_diverged_does_not_join_a_log_only_leader` in `known_issues.rs` beside it.
