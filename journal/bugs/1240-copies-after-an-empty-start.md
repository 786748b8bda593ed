# 1240. Copies of disks were admitted after their machines had started on empty ones

## How it showed
An independent test of the operator's tools found it, and 0.2.0 has it too. Three nodes and their gateway are cut off from the manager. Spare machines start with their ids on empty directories, and then on copies of the disks.
A takeover read old data, and both owners had writes acknowledged.

## Cause
It is the fourth gap in the guard of [bug 703](703-copied-disks-give-two-owners.md), and each was an exemption. A move was noted only if the disk stayed the same, and a process at the recorded address was never examined.
Reading the guard for more of them gave two. A move counted as proved once the node reported no untrusted replica, which is also true of a copy that has no replicas yet. And a node whose address a recovery had not found was exempt.

## Fix
One rule, in `cluster/unproved_moves.rs`. Any change of address is a move, whichever disk makes it. It is proved only when every member that the records place on that node is heard to vote.
Until then, each start of a member's disk in place of another disk is examined like a start at a new address.

## Cost
While a node's replicas are rebuilt on a new machine, a second node of those chunks that changes its address waits for the rebuild or for `node trust`.

## Tests
`an_empty_disk_does_not_clear_the_way_for_a_copy` and `a_copy_without_the_replica_does_not_count_as_voting` in `manager/tests/repair/unproved_moves.rs`.
