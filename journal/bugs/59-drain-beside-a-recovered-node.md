# 59. A drain waited ten minutes for a node that had recovered

## How it showed
In round 485584639 of the partial faults, node 3's port was blocked and opened again, and node 1 was then drained. Node 3 was the only place for its
replicas, and nothing moved for the 90 s that the round waits.

## Cause
It came with the fix of bug 28. The fix of bug 50 tried an avoided node only for a chunk that lacked a copy, and a draining node's chunks have all three.

## Fix
Any replica that must move and has no other place tries an avoided node at once. The old member stays until the new one has caught up, so nothing is risked.

## Test
`a_drain_that_has_no_other_place_tries_an_avoided_node_at_once` in `manager/tests/repair/failing_nodes.rs`. Without the fix, the node is still draining.
