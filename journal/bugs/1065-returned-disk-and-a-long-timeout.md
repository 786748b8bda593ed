# 1065. With a long `peer_timeout`, a disk that returns after two were gone waits for an operator

## How it showed
An independent test of the fix of bug 590 found it, and 0.2.0 has it too.
`peer_timeout` is 5 s or more. One node falls silent as another dies, both start on empty disks, and one's old disk returns. Its chunks wait, although the volume is attached.

## Cause
From reading the code: `has_served_since_loss` skips members that count as down, while the leader still lists them as in sync.

## Fix
A lost disk is written off only once a majority of the voters is known to have run since the loss. Each has reported since, or the leader still reaches it 8 s later.
Counting only those that report would have stopped repair for as long as one node is cut off from the manager. That repair now begins 8 s after the loss.

## Tests
`a_silent_member_that_its_leader_lists_as_in_sync_counts_only_if_it_is_reached` in `manager/tests/repair/replaced_disks.rs`, and `testing/cases/stress/silent-node-and-new-disk.py`.
