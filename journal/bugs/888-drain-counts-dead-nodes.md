# 888. A drain counts a dead node as a place for replicas

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
The only spare node is dead. `node drain` is accepted and moves nothing, and the `node remove` that `status` advises is refused.

## Cause
From reading the code: `set_admin_state` in `cluster/nodes.rs` counts every node as a place, dead or not.

## Fix
None yet. What could be tried: count only the nodes that are up.

## Tests
`testing/cases/operator/drain-counts-dead-nodes.py` is expected to fail.
