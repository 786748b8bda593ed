# 384. An election joined two branches that shared no slot

## How it showed
In the model. B had slot 1 of A's first life. C had only slot 2 of the second, with a write that must follow the one in slot 1. A died, and B was elected with both entries.
The owner repeated the missing write, which landed over its successor (C3). In a second scenario C had, in a later slot, a write that B had already applied and overwritten.

## Cause
An entry named the *slots* that it waits for, and not their commands. The chain of [380](380-follower-joins-two-lives.md) is only in memory, and only links neighbours.

## Fix
An entry has [preconditions](../../docs/internals/protocol.md#forks), in terms that a chunk state still answers once the entries are released. They take 4 bytes, and a few more for each predecessor.
A merge skips an entry whose predecessor is missing, since no replica can have applied it. If two entries conflict and both may have been answered, the election waits, as in [270](270-fork-with-commands-on-both-sides.md).
One case was left, and is [361](361-repeated-trim-after-a-restart.md). Only the nearest 64 predecessors are named.

## What would not work
These were only tried on paper.
- A stored hash chain. A hole or a released neighbour hides the link.
- A digest of the slots so far. It cannot be checked once they are released, or across a hole.
- An id for each life of a leader. One that is resumed unnoticed does not know that it has begun another.

## Test
`an_election_does_not_join_branches_that_share_no_slot` in `model/tests/scenarios/forks.rs`, and those in `branches.rs`. Each fails with `MergeAnyBranches` planted.
No test is aimed at the rules for fences and for members. In 100 seeds of the simulator no rule was reached at all.
