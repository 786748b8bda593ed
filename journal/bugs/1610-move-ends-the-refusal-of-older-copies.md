# 1610. A repair or a drain ends the refusal of three older copies, and old data is served

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. Of four nodes, the three that hold a chunk are restored, and an attach is refused. One is then stopped for `repair_wait`, as if to fetch its latest disk, or is drained.
The old data is copied to the fourth node, the warning goes, and an attach serves old data with no `--accept-loss`. Without a move it stays refused.

## Cause
From reading the manager: `rolled_back` needs every member to be an older copy, and `has_caught_up` takes the newcomer as a witness (`cluster/older_disks.rs`).

## Suggested fix
Start no move of such a chunk, and count no newcomer as a witness. This has not been tried.

## Also seen
`health` is "ok" while volumes cannot be attached because of older copies.

## Test
`known_issue_a_repair_ends_the_refusal_of_three_older_copies` in `manager/tests/repair/older_disks.rs`.
