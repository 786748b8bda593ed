# 56. A node stops when a file system that never overwrites in place is full

It was stated as a limit of C11, which has no such exception.

## How it showed
When btrfs, ZFS or the pool of a thin volume is full, the node stops at its next write. It loses nothing, and starts again once there is room.
Until then it serves no reads, and takes part in no trim or election.

## Cause
The journal's reserve lies in space that the store has allocated. These systems need free space for every write, allocated or not.

## Fix
Nothing reserves space there reliably, since a snapshot can take any of it. So a node refuses every file system but ext4 and XFS, unless `allow_any_file_system` is set. It used to warn, from a list of five others.
The cost is an upgrade step for those who use one. With the setting a node stops as before. So it does on a thin volume, which looks like a disk until it fails a write. That is [bug 1421](1421-full-thin-volume.md).

## Tests
`a_file_system_that_never_overwrites_in_place_is_refused_unless_allowed` in `parvol/tests/disks/space_and_failure.rs`. Without the fix the node served.
`a_write_that_finds_no_space_does_not_retire_the_disk` shows that a node which is stopped in this way loses nothing.
