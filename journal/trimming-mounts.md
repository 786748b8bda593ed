# A mount trims by itself, in short steps

## The problem

The distributions' weekly `fstrim` takes only what `/etc/fstab` lists, and a mount must not be listed there. So a deleted file kept its three copies for good.
And `fstrim` itself is costly on a loop device: its worker waits for each trim while it holds the file's lock. XFS queues up to 123, and each commit waited for them all (3 commits a second, against 119).

## The options

None but the last was built.

| Option | Against it |
|---|---|
| A timer unit | It needs set-up, misses containers, and stalls the log each week |
| `-o discard` by default | XFS sends a whole checkpoint's trims at once. Trims of under 16 KiB need space, and one that waits on a full cluster holds up a loop device |
| Answer a trim early | The loop driver makes the same call for write-zeroes, which must be durable |
| Report a granularity of 1 MiB | An operator's `fstrim` could then no longer free small holes |
| kyber, which has a depth for trims | It lowers the depth of every kind of request that meets its target while another misses it, and does not raise it again |
| Write-back throttling, which also limits trims | [It holds up a buffered log](database-speed.md#no-write-back-throttling) |
| **The supervisor runs `fstrim` on 1 GiB at each look, for holes of 1 MiB or more** | A pass takes seven minutes on 2 TiB. Smaller holes keep their space until they are reused |

A pass begins when the use has fallen 64 MiB below its peak, or after a day. Beginning one after any write would notice more, but XFS trims all its free space again in each pass.
A pass first syncs the top directory: ext4 counts a deleted file's blocks as free at once, but trims them only after its journal has committed.

## A chunk without a majority

With the `fuse` driver a pass that reached such a chunk held up the whole device until the chunk was back (C7). Only the last option was built.

| Option | Against it |
|---|---|
| Fail a trim that waits for long | The gateway cannot tell it from write-zeroes, whose failure reaches the file system since Linux 6.11 |
| Refuse it as unsupported, so that write-zeroes falls back to writes | The loop driver then sends no more trims, which a full cluster needs |
| Ask the manager for the volume's health | It may be down (C12), and it knows later |
| **Each step ends by reading a sector from each chunk of the next.** The driver does not wait for a read, so only the pass stalls | 17 runs of `dd` for each GiB |

## What is left

- An operator's own `fstrim` on XFS still holds up commits with the `fuse` driver. We found no setting of the block layer that limits trims alone.
- With that driver the device still waits if a chunk loses its majority in the moment between its read and its trim, and for an operator's trim of a stalled chunk.
  Before Linux 6.10, XFS may also trim the part of a hole that lies beyond the step. That was not tried.
