# 101. With a short `repair_wait`, a useless node could be emptied and never named

## How it showed
In the audit at 1f5ef15, a node's disk hung or its port was blocked. Its replicas were rebuilt elsewhere, but `status` said ok and never named it.
It stayed `up`, so new volumes could be placed on it. The same parts had passed at 862d78d.

## Cause
A node is judged when it reports. With a `repair_wait` of 10 s or less, a stuck member was replaced at the same moment at which it would first count
against its node. If that came before the node's next report, nothing was left to judge. The same happened if the node had been reporting for
less than 10 s, since it is not judged until then.

## Fix
Each judgement records the members that counted, and only those are replaced (`manager/src/cluster/stuck.rs`). So the judgement before a node's
last members go finds all of them stuck, and the node is failing. A node that restarts more often than every 10 s is judged late, so a member waits
for a judgement for at most 30 s (see [bug 111](111-useless-node-that-keeps-restarting.md)). Nothing changes with a `repair_wait` of 30 s or more.

## Test
In `manager/tests/repair/failing_nodes.rs`, `with_a_short_repair_wait_a_useless_node_is_named_before_it_is_emptied` and
`a_useless_node_that_was_restarted_is_named_before_it_is_emptied` find the node `Up` without the fix.
`a_useless_node_that_restarts_too_often_to_be_judged_is_emptied` checks the other direction. On real processes: the audit's parts `useless-disk` and `useless-link`,
which passed unchanged at their first run with the fix.
