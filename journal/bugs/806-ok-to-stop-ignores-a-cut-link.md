# 806. `node ok-to-stop` approves a stop that stalls a chunk

## How it showed
An independent test of the operator's commands cut the link between a chunk's two followers. `ok-to-stop` approved the leader, and once that had stopped, writes waited for its return.

## Cause
The check asked only whether each replica that stays follows the present leader.

## Fix
Such a replica counts only if it and another of them report that they reach each other.

## Test
`replicas_that_stay_must_reach_each_other` in `manager/tests/guards.rs`.
