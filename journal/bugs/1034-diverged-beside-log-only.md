# 1034. A replica that has diverged and a log-only one do not serve without the third

**This bug is open.**

## How it showed
Seeds 2300000002008 and 2300000003882 of the simulator, on 0.2.0. One node was broken, and a chunk's other two replicas elected a leader again and again, also after `node trust`. Reads and takeovers waited. This breaks C7 and C11.

## Cause
An election after a vouch or a trust had dropped entries that a replica might have applied. Such a replica joins only once the leader has sent it new blocks.
In the first seed the leader was full and log-only, so it had none to send, as in [bug 984](984-doubt-beside-a-log-only-voter.md). In the second, the follower was the full one. It had received part of a copy from the broken node, and the leader did not reset it with that node away, much as in [bug 705](705-diverged-replica-waits-for-the-third.md).

## Fix
Not fixed. The chunk serves again when the third replica returns.

## Test
`known_issue_a_replica_that_has_diverged_does_not_join_a_log_only_leader` in `model/tests/scenarios/known_issues.rs`. The second seed's form has no test of its own.
