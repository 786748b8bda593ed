# 139. Just after a pause, a node's metrics said that it could vote

## How it showed
A test resumed a paused node, saw no untrusted replica in its metrics, and stopped the next node. With no manager up, the chunks then waited for good.

## Cause
The node's loop answered requests for measurements before its step, and only a step notices a pause.

## Fix
It answers them after the step.

## Test
`without_a_manager_any_one_failure_is_survived_and_the_node_votes_again` in `parvol/tests/healing.rs` failed in this way once, on an overloaded machine.
No test forces the race.
