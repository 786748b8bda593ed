# Winning space back: write into the gaps, do not clean segments

*The choice of gaps and the growth of the file described here are superseded by [contiguous-writes.md](contiguous-writes.md).*

**The problem.** A store that writes each byte once is left with gaps where pages were overwritten. It can move the live data out of
the emptiest segments and write only to empty ones, or it can write into the gaps. Cleaning copies bytes; gaps cost more, smaller writes.

Both were built on the same format. The cleaner (added in db9d1a4, last present in d43e7a5, `PARVOL_STORE_CLEANING=1`) is greedy,
reads a victim in one piece, and does not separate hot data from cold.

## Measured
`cargo bench -p parvol-store -- reuse [--uniform]`: three stores of 2 GiB on one disk, 80% full, after three times the capacity was
overwritten with incompressible 16 KiB pages, 64 in flight. Skewed is Zipf 0.9. Everything is read back at the end.

These are single runs on a machine that was very busy with other work (load 100 to 150 on 32 cores, and a shared disk). The
first two columns do not depend on that. The rates do, and the latencies meant nothing and are left out.

| | disk bytes for each byte | disk operations for each write | pages/s for each store | bare disk, same run |
|---|---|---|---|---|
| gaps, skewed | **1.04** | 0.91 | 8,900 | 6,400 |
| gaps, uniform | **1.04** | 0.87 | 13,100 | 10,800 |
| cleaning, skewed | 3.28 | 0.37 | 9,400, but as the only store | not taken |
| cleaning, uniform | 3.30 | 0.37 | 4,400 | not taken |

The cleaner also reads each victim, which the first column leaves out. With three stores it did not finish the skewed run in the
130 s allowed, and the time ran out on the uniform one after the timed phases; its read-back was seen to pass only in a run on tmpfs.

Skew did not help the cleaner, against expectation. Probably the hot pages die at once, and the cold ones are then spread as evenly
as under uniform load. Its 3.3 is above the textbook 2.7, at least partly because the segments that it keeps empty make the rest
fuller than 80%. A cleaner that sorts by age would do better under skew, and no better under uniform load.

**Gaps were kept.** They also need no free segment to make progress, which makes a full disk simple. Only ragged extents are ever moved.

## Making gaps cheap
This disk is limited by operations, and a synced write is two: the write and a flush. Single runs on an idle machine, skewed, at db9d1a4
with one setting changed. The bare disk gave 10,600 to 21,100 pages/s for each store in these runs, so only large differences mean anything.

| | fresh: pages/s | log p99, µs | 80% full: pages/s | log p99, µs |
|---|---|---|---|---|
| four batches of pages in flight, every write synced (two runs) | 19,900; 20,700 | 2,104; 2,167 | 20,100; 19,000 | 3,236; 2,583 |
| one batch | 15,900 | 2,282 | 11,200 | 2,432 |
| two batches | 19,700 | 2,304 | 15,200 | 2,726 |
| eight batches, file 1.25 times the data | 23,400 | 1,302 | 16,900 | 3,578 |
| **four, and one sync for a batch of three or more writes** | 22,600 | 1,315 | 25,700 | 1,532 |
| two, one sync, file 3 times the data (still growing) | 26,100 | 919 | 19,300 | 1,890 |

Kept: four batches, and the shared sync, except for log appends, which always take one round. Also, while there is capacity and no segment
is nearly empty, the file grows to as much as three times the data: that took a fresh store from 0.4 operations a page to 0.2 or 0.3.

The spreading was later [taken out](scattered-writes.md).

## Growth
New space is filled with zeroes first, so first writes put 2.05 bytes on the disk for each one stored. In the default runs above they reached 18,900 and
17,900 pages/s, 0.9 of the rate of overwrites. That ratio falls as overwrites get faster, towards a half where bandwidth is the limit.
Writing large batches straight to allocated, unwritten space would avoid it, and was not built.
