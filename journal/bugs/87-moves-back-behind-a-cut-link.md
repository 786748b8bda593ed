# 87. Replicas are moved again and again onto a node behind a cut link

## How it showed
In one seed of the simulator one link was cut, and chunks had been moved ten times after 90 s. At every look some chunk had two copies in sync.

## Cause
A member that is stuck under one leader is replaced, but its node is not failing. That left the node with the fewest replicas, so balancing at once
gave it another chunk of the same leader, which was stuck in turn.

## Fix
The manager remembers under which leader a stuck member was replaced (`manager/src/cluster/stuck.rs`). Balancing then moves no replica to either node
from a chunk that the other holds. That ends after about ten minutes, when the member's node restarts, or when a new member joins over that link.
So a link that stays cut costs a trial every ten minutes, and one after each change of manager. Repair is not restricted. Nor are the moves off a full node,
which cannot wait, so those may still be tried over the link again and again.

## Test
`balancing_moves_no_replicas_back_behind_a_cut_link` in `sim/tests/scenarios/`. Without the fix, replicas were still being moved after two minutes.
