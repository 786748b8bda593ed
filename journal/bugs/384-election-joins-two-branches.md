# 384. An election joins two branches that share no slot

**This bug is open.**

## How it showed
In the model. B has slot 1 of A's first life. C has only slot 2 of the second, with a write that must follow the one in slot 1. A dies, and B is elected with both entries.
The owner repeats the missing write, which lands over its successor (C3). By reading, one follower can hold such a pair too, on both sides of a hole.

## Cause
An entry names the *slots* that it waits for, and not their commands. The chain of [380](380-follower-joins-two-lives.md) is only in memory, and only links neighbours.

## What would fix it
An entry could name its command's predecessors. A merge would then skip one whose predecessors it lacks.

## Test
`known_issue_an_election_joins_branches_that_share_no_slot` in `model/tests/scenarios/forks.rs`.
