# 56. A node stops when a file system that never overwrites in place is full

**This bug is open.** It was stated as a limit of C11, which has no such exception.

## How it showed
When btrfs, ZFS or the pool of a thin volume is full, the node stops at its next write. It loses nothing, and starts again once there is room.
Until then it serves no reads, and takes part in no trim or election.

## Cause
The journal's reserve lies in space that the store has allocated. These systems need free space for every write, allocated or not.

## Fix
There is none. Nothing reserves space on them reliably, since a snapshot can take any of it. A node warns when it starts on such a file system, but
cannot recognise a thin volume. Use ext4, XFS or a fully provisioned device, or keep free space well above the node's `capacity`.

## Test
`known_issue_a_node_stops_when_a_file_system_that_never_overwrites_in_place_is_full` in `parvol/tests/disks/space_and_failure.rs` is expected to fail.
It takes the allocation from under a node on ext4, which unlike btrfs fails at a predictable write.
`a_file_system_that_never_overwrites_in_place_is_pointed_out` checks the warning on btrfs, and failed without it.
