# 1104. Four walks through a fork fail

**This bug is open.**

## How it showed
The walks through [forks](../ending-a-fork.md) moved to new seeds, and 4 of 10,000 failed. In two, a replica gives up an acknowledged write that fewer than two others hold. In two, no leader is elected.

## Cause
In the first walk the write is lost. Its only holder wins an election, and is deposed before it has applied the write. The restored replica then wins with the third, and the holder drops the entry.
By reading, a replica that has led its term tells a roll call only of the slots that it has applied, although an earlier leader may have answered the others. That rule is in 0.2.0 too. The other three walks were not traced.

## What would fix it
`LogSummary::answerable` should also hold the slots that the term history seals. That was not tried.

## Test
`known_issue_some_walks_through_a_fork_fail` in `model/tests/proof.rs` has the seeds.
