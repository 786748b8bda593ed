# 74. Repair onto an avoided node ignored the replica limit

## How it showed
A node that had as many replicas as its capacity allows was given more once it was failing.

## Cause
The last resort of [bug 50](50-avoided-node-is-no-last-resort.md) chose its node without the check of [bug 13](13-journal-overrun.md).

## Fix
It makes that check too.

## Test
`an_avoided_node_is_not_tried_beyond_its_replica_limit` in `manager/tests/repair/failing_nodes.rs`. Without the fix the node was given 80 replicas, where 32 are allowed.
