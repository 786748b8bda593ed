# The store's layout: batches in front, a mirrored journal behind

*The index, checkpoints, restart and memory described here are superseded by [paged-index.md](paged-index.md).*

**The problem.** An append must be one synced write, with several in flight and each reported as it lands. The changes that follow
(apply, release, save) must survive as a prefix. Restart must be short, and one flipped bit must not cost a disk its index.

**One log for everything** was the starting design. It was rejected on paper, not built. Its records lie between the payloads, so
replay reads as much as was written since the last checkpoint, and a short restart needs frequent checkpoints. Under uniform writes
each of those is the whole index, gigabytes for 4 TB. A damaged header also loses changes to chunks that nobody can name.

**What was built** ([format](../docs/internals/format.md)). A batch describes its own entries for about 20 ms, until a separate journal takes over.

- The journal holds no payload, so writing it twice is cheap: flat out at 80% full, headers and journal add 4% to the bytes written.
- It commits only what is already durable. So a bad payload that it names is damage, never a torn write.
- Its records state results, so a checkpoint is the same records again, a slice with each commit. One starts when the journal is
  twice the state, so the cost follows the rate of change and not the size of the index.
- Any block can be anything, so a full disk needs only a count of free blocks and never a free segment.

The price is one order for all chunks: an urgent save waits for every earlier payload, and an append of over 256 KiB takes a second round.

## Restart
This section and the next measured the index before it was [paged](paged-index.md). Their two scenarios have since been replaced by `large`.

`cargo bench -p parvol-store -- restart --gib 8`, six crashes at different points between checkpoints, on a machine that was very busy
with other work (load about 80 on 32 cores): 301, 436, 601, 670, 972 and 572 ms. It grows with the index. A full 4 TB store was not
measured; in proportion it would take minutes, since replay is one thread and nothing is loaded lazily.

## Index memory
`cargo bench -p parvol-store -- memory --gib 940`, over a disk that keeps nothing. Resident memory of the whole store, in GiB per TB:

| | 16 KiB writes, 1 TB | 4 KiB writes, 0.2 TB |
|---|---|---|
| one vector of 16-byte extents for each 4 MiB, grown by a sixteenth (e6cd9d2) | 1.68 | 6.06 |
| the same extents in parts of 32 (d43e7a5, kept) | **1.46** | **4.81** |
| target | 1.5 | 6 |

The guess for the first was about 4.1 at 4 KiB. The rest was holes in the heap, left by vectors that all grow in step. Writes under 4 KiB were
not measured. Each takes a block of the disk, so they cost what 4 KiB writes do for each TB of disk, and compaction joins them.

## What the tests found
Reading the code for the proof of trust found two faults that the model test had no way to reach. A session stayed the heir of the last one
for life, so the witness of a machine that the disk had left could vouch for it. And compaction would have rewritten for ever a
block that is cut by the border of a leaf. Both are now scenarios.

Seven bugs were planted: reuse of space before the journal allows it, no sync at open, a journal that passes its payloads, a scattered
batch with no sync, a batch for a chunk that is not yet durable, a witness that ignores batches, and recovery that overwrites the headers
that it has just read. The model test caught six. The last needed a scenario of its own.
