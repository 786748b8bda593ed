# 590. A disk that returns after two were gone can wait for an operator

## How it showed
The audit's part `recipes` hung at 93ab817e, in [Two disks are gone](../../docs/operate.md#two-disks-are-gone). Nodes 2 and 3 were killed and started on empty disks.
Node 2 was stopped 160 ms later, and started on its old disk. The volume had stayed attached, so its owner should have vouched for that disk.

One of the four stalled chunks then served. The other three still waited after seven minutes, and `status` asked for `parvol node trust --without 3`.
That ended the stall. The replicas were then equal, and the recipe's marked block was intact.

An independent test of the operator's commands reproduced it 4 times of 4. The empty disk must start within about 3.5 s of the loss.

## Cause
A dead node's last report counts for 3.5 s. So the chunk seemed to serve, the manager replaced node 2's replica, and the old disk left the target. A vouch needs two replicas of the target.

## Fix
A member on a replaced disk is written off only once each member that is in sync has reported since the new disk first did, or counts as down. That delays a rebuild by up to a second.

If the second disk fails later, during the rebuild, the chunk still waits for `node trust`. The owner must not vouch then: the absent voter and the new disk may have become a majority,
in a move that the two in reach have missed or forgotten. The recipe now says so.

## Tests
`no_member_is_written_off_on_the_last_report_of_a_node_that_failed_with_it` in `manager/tests/repair/replaced_disks.rs`, and `testing/cases/operator/old-disk-not-vouched.py`.
