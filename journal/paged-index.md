# The index is paged, so that a 4 TB store behaves like a small one

**The problem.** The whole index was in memory, and each checkpoint repeated all of it in the journal. No benchmark was large
enough to show the cost. Probes over a disk that discards writes showed it:

| | Before | Goal | Now, at 4 TB |
|---|---|---|---|
| Longest turn of the event loop, in processor time | 1.1 s at 400 GiB; 17 to 31 ms to remove one chunk | 1 ms | 0.3 to 0.6 ms in most runs; [a few turns in a million take 1 to 1.5 ms](#what-is-still-missed) |
| Restart | 25 s at 400 GiB, so about 4 minutes | 5 s | 3.5 and 4.1 s |
| Memory | 5.8 GiB, and 19 at worst | 2 GiB | 1,996 MiB, at least 40 of them the benchmark's |
| The log's p99 against that of a 4 GiB store | over 130 ms at 300 GiB | 1.25 times | 1.23 times skewed; **1.43 times uniform** |

## The design
[The format](../docs/internals/format.md#the-index) has the details. Each 4 MiB of a chunk has a *leaf*: a page of extents on the disk, written twice,
and the *changes* made since that page, which the journal holds.

- A write only adds a change, and never waits for a page. The change is *settled*, and the space that it replaces is freed, when the page is next in memory.
- A leaf is written when it has 256 changes. When all leaves together have over two million, those that changed first are written.
- The journal holds the place of each page, and how often pages refer to each block. So a restart finds the free space without reading the pages.
- A checkpoint repeats only that, a slice at a time. It reads and writes no page.
- A deleted chunk, or a long trim, is released leaf by leaf in the background.

## How it is measured
```
cargo bench -p parvol-store -- large --gib 3730 --image FILE --phases fill,age,uniform,crash
cargo bench -p parvol-store -- large --gib 3730 --image FILE --phases uniform,skewed,trim,delete
cargo bench -p parvol-store -- large --gib 3730 --image FILE --seconds 10 --phases open,uniform,reads,timed,timed
cargo bench -p parvol-store -- large --gib 4 --percent-full 5 --seconds 10 --phases fill,age,timed
```
The store has 373 chunks of 10 GiB in 16 KiB extents, on a device that is 80% full. The disk keeps metadata and discards payloads. The fill takes
five and a half minutes, and the image is about 4 GiB; it was on tmpfs. The load is 1,000 log appends and 12,000 pages a second, uniform or Zipf 0.9.

Most phases simulate time, with 150 µs for each disk operation. `open`, `reads` and `timed` also send each operation to a real file, at its
offset modulo 2 GiB, and wait for it. **That gives timing only**: the bytes come from the image. Those three ran on a quiet machine, and the others on a busy one.

Four million writes age the index, but not the free space, which would take hundreds of millions. So the 4 TB store still has long free runs.
The 4 GiB store is given as much room, since at 80% full it needs 1.2 disk writes for each write and would flatter the large one.

| With the cache full | 4 GiB | 4 TB, uniform | 4 TB, skewed |
|---|---|---|---|
| Longest turn, through a whole checkpoint | 0.2 to 0.5 ms | 0.3 ms | 0.5 ms in one run; one turn in 1.8 million over 1 ms in another |
| Processor time for each write | 9 to 10 µs | 16 µs | 17 µs |
| Disk bytes for each byte written | 1.16 | 1.32 | 1.31 |
| Disk writes for each write | 0.53 | 0.57 | 0.57 |
| Leaves read, and written, for each write | 0 and 0.003 | 0.18 and 0.19 | 0.16 and 0.18 |
| The log's p99 in each 10 s, timing only | 316 and 273 µs uniform; 289 and 306 skewed | 453 and 388 µs | 389 and 342 µs |

- **A cache miss** costs a read one more disk read: 129 µs against 54 at the median, and 37 µs of processor time against 8. A write waits for nothing, and pays as the table says.
- **A trim** of a whole chunk gives its 10 GiB back in 1.0 s, with a longest turn of 0.26 ms.
- **Deleting 100 chunks** at once gives 1,000 GiB back in 63 s, with a longest turn of 0.62 ms.
- **The restart** is that of a new process, after a crash just before a checkpoint was published. It makes 8,410 reads of 1,155 MiB, for both copies of the journal.

## What the first large runs found
| Found | Tried | Result |
|---|---|---|
| A trim of a chunk took 2 ms, to add a change to 2,560 leaves. | One pass over the leaves, with no lookups. | 1.4 ms. Nearly all of it was `realloc`. |
| | A flag in the leaf that stands for the change until the leaf is next edited. Kept. | 0.15 to 0.34 ms |
| Turns of 2, 3 and 6 ms came when a `VecDeque` of leaves doubled. | A queue in segments. | They are gone. |
| When the cache first filled, every leaf was marked as used, so the clock went round once before it evicted any. Flat out, the process reached 2,146 MiB. | Loading a leaf does not mark it, and a cache that is a 64th too large spares none. More is counted for changes. | 2,060 MiB |
| | A fifth of the cache's share is left for the allocator, in place of an eighth. | 1,979 MiB flat out, 1,996 steady |
| Commits of 256 KiB took about 1 ms, in page faults on four copies of their bytes. | Commits start at 64 KiB, and both mirrors are written from one buffer. | 55 turns in 0.8 million were over 1 ms before, and 0 in 1.7 million in a later run. The first was also writing more leaves. |
| Checkpoint slices of 8 KiB raised the log's simulated p99 to 205 µs, from 155 for a small store. | Slices of 2 KiB. | 183 µs |
| | Also, no slice while a log append is in flight. Both kept. | 163 µs |
| The log's real p99 is higher between checkpoints than during one. The guess was the batches of pages, about 190 KiB for each copy. | Batches of 32 KiB. Not kept. | 460 and 439 µs uniform, 472 and 346 skewed, against 311 and 344 at 4 GiB: no better. |
| Replay took 8.1 s of processor time on a busy machine. | It skips the slices of an unpublished checkpoint, and applies commits while the next pages are read. | 3.5 s to open. Part of that gain is the benchmark's: it first reopened in the old process, where `malloc` took 1.6 s on a fragmented heap. |
| A restart read up to 4,096 leaves that had no changes, since replay listed every leaf that had ever had one. | The list is rebuilt after replay. | `a_restart_reads_no_clean_leaf` failed before, and passes. |
| A trim read all its leaves before it wrote any, and pages waited 0.7 s in a store that was at its limit of changes. By the code, a store that stays over its budget would never release a deleted chunk. | A leaf that has been read is written first. Trims, old changes and deleted chunks take turns. | Not measured again in that state. |

Seven bugs were planted in paging, eviction, trims and recovery, and the tests in `tests/store/index.rs` caught each.

## Lost pages
The model test now also damages both copies of pages under a running store, or makes them give errors. Three of its first 67 seeds never came to rest.

| Found | Cause | Now |
|---|---|---|
| One unreadable leaf slowed all writes, for up to ten minutes. | Each retry paused all background work for 200 ms, and the leaf's changes counted towards the budget that slows writes. | Each leaf has its own retry timer, and its changes do not count. It is given up early at 16,384 changes, which bounds the memory and space that they hold. |
| The store read a lost page for ever. | The same pause followed the read that gave the page up. The cache keeps a leaf for 20 ms, so the leaf was evicted before it could be written, and had to be read again. | A page that is given up causes no pause, and is replaced at once. |
| A full store tried to replace a lost page for ever. | The leaf's changes had enlarged the journal's reserve, so no page was allowed any room. Only the new page would have removed those changes and freed the lost page's blocks. | A page that frees more than it takes may use nearly all of the reserve. |
| With those repaired, compaction never ended in one seed of 1,007. | Each retry left an entry in the cache's queue. Those entries then evicted the leaf as soon as it was read again, and compaction drops a patch whose leaf has gone. | An entry counts only for the load that made it, and a leaf stays cached while a patch of it is read. |

Each has a named test in `tests/store/paging.rs`.

## What is still missed
- **The log's p99 under uniform writes** is 1.43 times that of a small store, and the skewed figure passes by less than the runs differ. The processor
  explains under 10 µs of the gap, so the rest is probably the disk's: 2,300 reads of leaves a second, and 20 MB a second of pages. The reads have not been
  grouped or paced. More memory would remove them: the whole index takes about 4 GiB. That was not timed.
- **While the cache fills after a restart**, 0 to 13 turns in 1.8 million take 1 to 1.5 ms; it was 3 and 0 on the quiet machine. Profiles of earlier builds showed
  page faults in such turns, as the heap grew. Each write also reads its leaf then, and the log's real latency in that state was not measured.
- **Flat out**, at 69,000 pages a second, 19 turns in 744,000 took 1 to 1.5 ms. Such a turn also takes in and applies dozens of writes.
- **Skew saves few leaf writes**, since changes that replace each other all count towards the budget.
- **The space of a lost page** comes back only when every other page has been read or given up, so one that gives errors can delay it for ten minutes.
- **A restart** is within its goal by a fifth to a third, and is bound by the processor: about a quarter of it is cache misses as changes are added to leaves. It was
  not measured with 4 KiB extents, nor with data spread over a device of 8 TB.
