# 888. A drain counts a dead node as a place for replicas

## How it showed
An independent test of the operator's commands found it in 0.2.0.
The only spare node is dead. `node drain` is accepted and moves nothing, and the `node remove` that `status` advises is refused.

## Cause
From reading the code: `set_admin_state` in `cluster/nodes.rs` counts every node as a place, dead or not.

## Fix
A node that has been silent for `repair_wait` while others report is no place for the replicas of a living one. If it holds nothing, it can always be removed.
Counting only the nodes that are up would have refused a drain during any reboot.
A later test found that a manager's restart made a dead node a place again for `repair_wait`. So a node that the manager has never heard is no place for one that it has.

## Tests
`a_dead_node_is_no_place_for_a_drain_and_can_be_removed_during_one` and `nor_is_it_a_place_for_a_new_manager` in `manager/tests/guards.rs`, and the case `operator/drain-counts-dead-nodes.py`.
