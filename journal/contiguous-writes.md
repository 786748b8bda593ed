# Writing contiguously, and holding pages back for a log append

## The problem
Under `steady`, the log's p99 was about four times the local disk's. The disk is limited by operations, and the store put each
page into its own gap ([scattered-writes.md](scattered-writes.md)). Free space was also capped at 1 GiB whatever the capacity, so
a large store was always nearly full. And a log append could find a queue of page writes in front of it.

## Where a batch goes
A *batch* is the payloads that one lane of the store writes together, with a header. A *run* is a row of free blocks. The first
comparison was a simulation of the allocator alone, aged, with batches of six pages. It counts disk writes for each batch, skewed / uniform.

| The file, in multiples of its data | The gaps of the emptiest segment | **The longest runs, wherever they are** |
|---|---|---|
| 1.25 | 5.47 / 5.06 | 5.06 / 4.35 |
| 1.45 | 4.67 / 4.04 | 3.89 / 3.21 |
| 2.1 | 3.22 / 2.37 | 2.52 / 1.92 |
| 3 | 2.35 / 1.54 | 1.86 / 1.39 |

Room matters more than the policy, so the file now grows to three times its data where the capacity allows. Keeping headers apart from
their payloads was worse: 3.20 writes against 2.52 at 2.1 times. At 80% full no choice of gaps makes a batch one write.

The second design therefore *cleans*: it moves the live blocks out of the emptiest segments, so that there are always whole free ones.
It is commit 9d14252, behind `PARVOL_TRIAL_CLEANING=1`, and is no longer in the tree.

The two designs alternated on a quiet machine, 80% full, on 4 GiB that was aged by only 4 GiB of pages. Each run had one round of 8 s, and was read back.

| | steady: p99 in µs (share delivered) | Pages a second (over the floor) | Disk bytes for each byte |
|---|---|---|---|
| Longest runs (26936d0) | 12,386 (20%), 7,635 (35%), 6,390 (61%) | 7,616 (0.21x), 16,183 (0.42x), 7,887 (0.22x) | 1.04 to 1.05 |
| Cleaning (9d14252) | 9,634 (24%), 12,517 (20%), 5,276 (37%) | 8,865 (0.26x), 4,532 (0.28x), 5,514 (0.15x) | 1.58 to 1.72 |

**Neither carries `steady` at 80% full**, so the goals for that case are missed. The disk was erratic, and the floor missed the rate in two of these runs too.
Cleaning showed no gain for half as many bytes again, so we kept the simpler design. The trial was not tuned, and was not measured half full.

## Growing without writing
An earlier attempt at a large file failed because it wrote 25 GiB of zeroes beside the load. The file is now extended by `fallocate`.
A synced write into such space also commits the file system's journal. A batch of pages can afford that and a log append cannot, so eight
segments are kept written and empty for short writes, and only those are zeroed.

## Holding pages back
While a log append is being written, no batch of pages, page of the index, slice of a checkpoint or zeroing starts. They wait only until one
append ends, so a stream of appends cannot starve them. The two changes were measured together. Commit 9d14252 has a switch for this one, `PARVOL_TRIAL_HOLD=0`.

## What it gained
The headline run on a quiet machine: 4 GiB, aged, nodes half full, every block read back. The versions alternated, with one round of 10 s
in each run after a ramp of 10 s. The old store is 5d5f318 and the new one 26936d0. Times are in µs.

| Run | steady p99: local / floor / parvol | Over the floor | Delivered | p99.9 / maximum | Pages a second: floor / parvol | commit p50 / p99 (the floor's) |
|---|---|---|---|---|---|---|
| old 1 | 1,012 / 1,237 / 9,634 | 7.8x | 64% | 18,219 / 44,617 | 26,974 / 9,917 | 383 / 881 (338 / 651) |
| old 2 | 8,716 / 1,499 / 16,318 | 10.9x | 24% | 22,938 / 31,079 | 37,605 / 6,888 | 436 / 725 (338 / 537) |
| old 3 | 1,221 / 1,335 / 3,195 | 2.4x | 89% | 4,358 / 4,905 | 32,237 / 8,410 | 440 / 782 (367 / 545) |
| new 1 | 1,237 / 1,778 / 2,507 | **1.41x** | 98.7% | 3,719 / 8,638 | 24,847 / 6,376 | 395 / 635 (330 / 498) |
| new 2 | 1,696 / 1,303 / 7,963 | 6.1x | 53% | 12,255 / 143,224 | 21,810 / 6,244 | 383 / 643 (317 / 489) |
| new 3 | 971 / 1,073 / 1,499 | **1.40x** | 100% | 2,343 / 4,748 | 14,005 / 13,925 | 416 / 709 (367 / 537) |

A run that delivers less than 98% does not count. So the old store has no valid run, and the new one has two of three, which is too few to call the goal of 1.5x met. Both write 1.03 to 1.08 disk bytes
for each byte stored.

**Pages a second did not improve here, and in two runs they were lower.** The cause is not known. This disk was erratic: the local file
took from 23,000 to 62,000 pages a second. Only parvol is measured after a ramp, so a disk that slows under sustained load would count against it, but
that was not shown. On another machine, in two rounds of 4 s, the new store took 23,623 pages a second, 0.62 times the floor's, and its steady p99 was
1,026 µs against the floor's 799 and the local file's 549. Rounds so short have misled us before.

A last comparison, on that other machine while it was quiet, alternated the two stores within one run: 4 GiB, aged, rounds of 8 s after a ramp of 8 s,
with no local file or floor. Every round delivered 99.9%, and was read back.

| Median of three rounds (lowest to highest) | 79b632e | 3e8fa8a | |
|---|---|---|---|
| steady, p99 | 1,729 (987 to 1,925) | 930 (848 to 1,139) | 0.54x |
| steady, p99.9 / maximum | 2,540 / 3,162 | 1,581 / 3,068 | |
| pages a second | 16,648 (15,507 to 17,275) | 22,256 (19,696 to 22,414) | 1.34x |
| pages, maximum wait | 10,579 | 15,313 | 1.45x |
| CPU of three nodes for each page | 149 | 112 | 0.75x |

## What is left
[pacing-writes.md](pacing-writes.md) has the profiles, the likely cause of the stalls of 143 to 404 ms in these runs, and later figures.
[layers.md](layers.md) has the layers that snapshots will need.
