# A snapshot is a frozen layer of a chunk's map, and deleting it is a merge

**The problem.** A snapshot must keep a chunk's blocks as they were, at once and without copying. It must also say what changed since the
snapshot before it, and give its space back when it is deleted. A chunk that has no snapshot must not pay for any of this.
[The format](../docs/internals/format.md#layers) describes the result. [snapshots.md](snapshots.md) says how the node uses it.

## The choices
| Question | Options | Choice |
|---|---|---|
| What a snapshot shares | A copy-on-write tree whose leaves are shared, or a chain of layers in which each holds only its own writes. | A chain. A shared leaf must be read before its first write, and copying it gives each of its 1,024 blocks a second reference, which costs a map entry each. In a chain a payload has one owner, a write waits for nothing, and an incremental backup is one layer's extents. Reads pay for it. |
| Where a trim over a parent is kept | A set of ranges beside the leaves, or zero extents in them. | In the leaves, so they are paged. One may cover a whole leaf. With extents of 16 KiB, a trim of a 10 GiB chunk would need 655,360 of them and 20 MiB of pages. |
| Which way a merge goes | The parent into the child, or the child into the parent. | Into the child, so that a layer that takes writes never changes its number. Deleting the oldest snapshot therefore rewrites every leaf, though no payload. |
| How a merge is recorded | A new kind of change, "put where nothing is mapped", or both leaves in memory and two ordinary Leaf records. | Two records. The outcome of such a change would depend on the page, so if the page were lost, nothing would say which pieces it had kept. |
| How a merge resumes | A cursor in the journal, or none. | None. Each step removes one of the parent's leaves, so the leaves that are left are the cursor. |

## What it costs
```
cargo bench -p parvol-store -- large --gib 4 --percent-full 5 --seconds 10 --phases fill,age,uniform,reads
cargo bench -p parvol-store -- large --gib 20 --percent-full 20 --phases fill,reads,freeze,reads,merge,merge
```
These ran on a quiet machine, as in [paged-index.md](paged-index.md#how-it-is-measured): the disk's time is simulated except for reads, and the load is
1,000 log appends and 12,000 pages a second. The whole index was cached.

| One layer, three alternating runs | Before layers | With layers |
|---|---|---|
| Processor time for each write | 6.7, 8.4 and 12.7 µs | 7.4, 7.7 and 7.4 µs |
| Processor time for each read | 10, 9 and 6 µs | 10, 7 and 6 µs |
| Disk bytes for each byte written | 1.164 | 1.164 |

| Two chunks of 10 GiB, one run each | |
|---|---|
| A freeze | one commit of two blocks, and no read |
| Writes while 20 snapshots are taken | 8.7 µs each; the log's p99 is 153 µs, as without them |
| A read that falls through 20 layers to the oldest | 39 µs of processor time against 10; 117 µs at the median against 84 |
| Deleting the oldest snapshot | 2.6 s for each chunk; the longest turn is 0.4 ms, and the log's p99 is 156 µs |
| A trim of a whole chunk over 20 layers | **one turn of 8.8 ms** |

### Reading through 200 layers
`make bench ARGS=--snapshots`, as in [the manual](../docs/performance.md#snapshots-backups-and-clones), with the two programs in turn. Each layer has about one page in each leaf, so the median read passes 177 layers.

| Read p50, against about 160 µs with no snapshot | 20 layers | 200 layers |
|---|---|---|
| 73bd13a | 1.11; 1.11; 1.14 | 1.97; 2.19; 2.44 |
| One search of each layer's leaves instead of two, and no list kept for a layer that has nothing ([the patch](layers.patch)) | 1.02; 1.02; 1.21 | 1.91; 2.19; 2.38 |

The patch gains nothing, so it was left out. The second search found its nodes in the processor's cache. What is left, 1 µs a layer, is probably the misses of the first: the tree, the leaf, its cached part and its extents.
No profile was taken. The goal of 1.5 allows 0.45 µs. A table for each 4 MiB that names the top layer of each page would skip the walk, and also the loading of 200 leaves on a large store.
It was not built: resync, repair, merge and compaction all change frozen layers, and a table that missed one such change would give a stale read.

## Wrong guesses
- **A merge was to run as fast as it could.** A leaf took 0.4 to 0.6 ms, the loop was never idle, and the log's p99 rose to 266 µs. Most of the time went into counts
  of blocks that were briefly two. The pins now pass from parent to child, and a merge takes one leaf each millisecond.
- **A trim was first two records, and each left its own zero extent.** The model test zeroes damage one sector at a time. On its full stores of a few MiB, that
  made the journal outgrow its reserve in 30 of about 400 seeds with lost pages, and four more never came to rest. With one record, and with neighbouring
  zero extents joined, none of 798 failed.

## How it is tested
The model test's twin keeps a whole copy of a chunk for each snapshot. After every fault, all snapshots must match one prefix of the operations, and each
layer's extents must turn the snapshot before it into its own. Each run ends by removing every chunk, after which not one block may be in use
beyond the journal's. `tests/store/layers.rs` has the named scenarios, and four of the store's planted faults are in layers.

## What is still missed
- A trim of a whole chunk that has snapshots visits every leaf of every layer in one turn, and misses the goal of 1 ms.
- Each leaf of each layer takes 256 bytes that cannot be paged out. Twenty snapshots that each touch every leaf of a 4 TB store would take 4.5 GiB.
- A freeze and a trim need no room, and both add metadata. The caller must charge for them on a full disk.
- A layer has one child, so there are no clones. The Parent record could name a shared layer, but deletion and removal would have to count its children.
- Zero extents that are put while a merge is under way can outlive the parent that they hid. They go when they are next written or trimmed.
- Nothing was measured with an index larger than its cache, or at 4 TB.
