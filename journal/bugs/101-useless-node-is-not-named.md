# 101. With a short `repair_wait`, a useless node can be emptied and never named

**This bug is open.** The replicas are rebuilt, and nothing is lost.

## How it showed
In the audit at 1f5ef15, a node's disk hung or its port was blocked. Its replicas were rebuilt elsewhere, but `status` said ok and never named it.
It stays `up`, so new volumes can be placed on it. The same parts had passed at 862d78d.

## Cause
With a `repair_wait` of 10 s or less, a stuck member is replaced at the same moment at which it would first count against its node. If that comes before the
node's next report, the node is never judged to be failing. With the default of ten minutes there is no such race.

## Fix
Not fixed. A member should be replaced only some reports after it counts as stuck. Until then, keep `repair_wait` at 30 s or more.

## Test
`known_issue_with_a_short_repair_wait_a_useless_node_can_be_emptied_and_never_named` in `manager/tests/repair.rs`. The audit's parts `useless-disk` and
`useless-link` can fail in this way, and were not changed or run again.
