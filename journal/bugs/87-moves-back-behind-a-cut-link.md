# 87. Replicas are moved again and again onto a node behind a cut link

## How it showed
In one seed of the simulator one link was cut, and chunks had been moved ten times after 90 s. At every look some chunk had two copies in sync.

## Cause
A member that is stuck under one leader is replaced, but its node is not failing. Balancing then appears to move a replica back to that node.

## Fix
Not fixed. It lasts while the link is cut.

## Test
`known_issue_balancing_moves_replicas_back_behind_a_cut_link` in `sim/tests/scenarios.rs` is expected to fail.
