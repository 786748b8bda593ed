# 1104. Four walks through a fork fail

**This bug is open.**

## How it showed
The walks through [forks](../ending-a-fork.md) moved to new seeds, and 4 of 10,000 failed. In two, a replica gives up an acknowledged write that fewer than two others hold, so a loss is not ruled out. In two, no leader is elected.

## Cause
Not traced.

## Test
`known_issue_some_walks_through_a_fork_fail` in `model/tests/proof.rs` has the seeds.
