# 324. A node believed its capacity over its file system

## How it showed
With `capacity = "4T"` on file systems of 600 MiB, there was no warning yet at 91% of what fitted. The room in the metrics was 4 TiB, so no alert could forecast the stall.

## Cause
The store counted all of its capacity as room until the file system refused to let it grow.

## Fix
The store reads its file system's free space once a second. The room that a node reports is what it would have if its capacity were only that much, so the warning, the alerts and placement all go by it. In the same run the last write without a warning is at 78%.

Writes are still admitted as before, until the file system refuses. The reported capacity is still the setting: it is stored in the metadata and sets a node's share of replicas, and must not change with each file that another program writes.
Lowering the capacity to the file system's size at the start, as for a device, misses other users of the disk, and needs a restart after the file system has grown.

## Test
`parvol/tests/environment/space.rs`. Its first form passed without the fix, because on 400 MiB the file is refused before the node is 80% full. It now checks the reported room too.
