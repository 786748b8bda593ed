# 1610. A repair or a drain ends the refusal of three older copies, and old data is served

## How it showed
An independent test of commit 35caf849 found it, on real processes. Of four nodes, the three that hold a chunk are restored, and an attach is refused. One is then stopped for `repair_wait`, as if to fetch its latest disk, or is drained.
The old data is copied to the fourth node, the warning goes, and an attach serves old data with no `--accept-loss`. Without a move it stays refused.

## Cause
`rolled_back` needs every member to be an older copy, and `has_caught_up` takes the newcomer as a witness (`cluster/older_disks.rs`).

## Fix
A chunk is refused while two of its nodes are older copies ([bug 1611](1611-stale-witness-of-two-older-copies.md)), so a newcomer is no witness. Its record keeps its members meanwhile: no move begins, and one that had begun retires nobody.
The cluster's `health`, which was "ok", is then "degraded".

## Cost
Such a chunk is not repaired until `--accept-loss`.

## Tests
`no_repair_ends_the_refusal_of_three_older_copies` and `nor_does_a_move_that_had_begun` in `manager/tests/repair/older_disks.rs`.
