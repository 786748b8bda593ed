# 1463. A manager let a disk be trusted that it had heard to be newer

## How it showed
The [review of the proofs](../review-of-proofs.md) found it. A restored disk has nearly always reported since its backup, and `status` still advised plain trust for it.
Older copies of all three disks at their own addresses served old data with no word from anyone.

## Cause
A report did not say how far the disk had got.

## Fix
From level 2 on it has two positions of the journal: at the open, and now. A run that opens below its disk's last report is an *older copy*, which the manager stores until the node has caught up beside one that is not (`cluster/older_disks.rs`).
Plain trust is refused for it. A volume with a chunk on older copies alone ([now on two](1611-stale-witness-of-two-older-copies.md)) gets no new owner or reader. `--accept-loss` ends both.

## Cost
A copy that was made after the last write, but before the node stopped, can need `--accept-loss` although it lacks nothing. So can an original that returns after its copy has run.

## What remains
[Bug 1466](1466-older-copies-that-pass.md).

## Tests
The first three in `manager/tests/repair/older_disks.rs`.
