# 383. A resync leaves a write that only the follower's branch has

**This bug is open.**

## How it showed
In the model. B applies a write from A's first life. A is resumed unnoticed, and a new owner takes over while B is lost. B returns after A has released its log.
B keeps the write, which the new owner has seen absent. It is read if B comes to lead (C5).

## Cause
The logs cannot be compared, and a resync sends only the blocks that have changed on the *leader*.

## What would fix it
The follower could also ask for every range that it has changed since the last slot that every voter had acknowledged.

## Test
`known_issue_a_resync_leaves_a_write_that_only_the_followers_branch_has` in `model/tests/scenarios/forks.rs`.
