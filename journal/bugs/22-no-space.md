# 22. A store that was copied died on a full file system, and could not restart

## How it showed
A store was moved with a sparse or reflinked copy. When its file system later filled, the node exited, advised replacing the disk, and
could not start again.

## Cause
The journal's count of allocated blocks was believed, although the copy had holes. And every failed write was called a failed disk.

## Fix
Before a node opens its store it unshares and allocates the whole file (`io/src/linux/allocation.rs`). If the holes do not fit, it refuses to
start and says so. A write that finds no space all the same, as on a file system that never overwrites in place, stops the node without retiring the disk,
and the message says that the data is intact. That is [bug 56](56-no-space-on-copy-on-write.md), and [bug 55](55-reflink-without-room.md) is about a reflink that cannot be unshared.

No message now advises replacing or erasing a disk before `parvol status` shows that every chunk serves without it. A store that is too short for
its journal, or whose superblocks give read errors, was called damaged and to be erased. It now gets the size that it needs, or the disk's error.

## Test
`parvol/tests/disks/space_and_failure.rs`. Without the fix, `a_sparse_copy_is_refused_without_room_and_with_room_outlasts_a_full_file_system`
saw no refusal with that reason, and `a_write_that_finds_no_space_does_not_retire_the_disk` saw the advice to replace the disk.
