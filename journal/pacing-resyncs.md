# Rebuilds that spare the log

## The problem
Beside a drain or a rebuild, the log's p99 on the disk was four to six times its healthy value, and a third of its appends were not delivered.
Each leader sent 128 MiB/s whatever that did, no receiver had a say, and all that was written during a first pass followed at full speed.
A drain also took eight times as long as a death in a large cell, since the drained node sent a third of its replicas itself, and an empty node was filled two chunks at a time.

## What was built
- **One rate for a node's background work** (`schedule/background.rs`). The [scheduler](fair-scheduler.md) already compares each log's latency with its target. Every 50 ms the rate that was reached is divided by the worst such ratio.
  It starts at the least, 64 MiB/s, so a resync has no fast first moment to recover from. A piece is what the rate allows in 1 ms.
- **The receiver paces** by leaving pieces unread on their own connection. The sender's window then stops its reads. That needs no message.
- **Catching up** (`resync/catch_up.rs`). Later passes and a learner's entries go at that rate plus twice the chunk's rate of writes. So each round is under half of the last, and pacing never makes the leader slow the writes.
- **A drained node hands over its leaderships first,** and balancing gives a node eight copies at a time. Repair does not wait for those.

## Measurements
`make bench ARGS="--trouble drain --size 512M --age 0 --rates 1000,6000"`: four nodes on one disk, 32 virtual cores, and a drain of 768 MiB.
**Each row is one short run,** against 1 or 2 s of healthy load before it, and the healthy p99 itself varies threefold. Times are in µs.

| On the disk | MB/s | Log p99, healthy | In the drain | Its p99.9 | Delivered | Pages' p99 |
|---|---|---|---|---|---|---|
| Before | 379 | 1,045 | 4,400 | 12,345 | 66% | 31,409 |
| A fixed 55 MB/s for each sender | 162 | 1,566 | 5,178 | 16,150 | 86% | 22,613 |
| That, in pieces of 64 KiB | 162 | 2,933 | 4,129 | 13,979 | 89% | 20,327 |
| The scheduler, the steered rate and paced catching up | 179 | 1,269 | 4,408 | 7,977 | 78% | 12,409 |
| The same again | 179 | 1,709 | 2,935 | 8,998 | 88% | 12,386 |
| That, with payloads moved by worker threads | 176 | 1,014 | 1,474 | 4,171 | 100% | 8,213 |

| On tmpfs | MB/s | Log p99, healthy | In the drain | Its p99.9 | Delivered | Pages' p99 |
|---|---|---|---|---|---|---|
| Before | 514 | 222 | 447 | 5,436 | 100% | 4,748 |
| The scheduler, the steered rate and paced catching up (a disturbed run) | 191 | 1,173 | 716 | 2,862 | 100% | 1,769 |
| That, with worker threads | 192 | 215 | 293 | 607 | 100% | 356 |

A lower rate alone gained little. The scheduler, the rate and the catching up were not measured apart.

| A rebuild beside all of `steady` (12,000 pages a second) | MB/s | Log p99, healthy | In the rebuild | Its p99.9 | Delivered |
|---|---|---|---|---|---|
| On the disk, where the healthy run delivered only 97% | 174 | 3,015 | 2,568 | 4,974 | **94%** |
| On tmpfs | 159 | 310 | **686** | 2,605 | 100% |

So at that load both miss the goal of twice the healthy p99 with 98% delivered. With no load the rebuild did 423 MB/s over 1.9 s, the manager's rounds included, where the disk takes about 1 GB/s of writes.
That was not profiled. The store has one install in flight at a time, which is the first suspect. The changes to drains and balancing are tested by counts, and were not timed.

**The roofline.** With no drain, fio read and wrote 160 MB/s on the same disk. The log's p99, as the median of three windows of 0.8 s, went from 1,257 to 1,371 for the reads alone.
With synced writes to fresh space it was 2,461 in pieces of 64 KiB and 1,561 in 256 KiB. Unsynced writes, and writes to used space, gave 2,200 to 2,900. The windows of one kind differ by more than the kinds do.
So the bytes alone cost this disk 1.2 to 2.3 times its tail, and unsynced installs were not built.

## What it costs
Where logs suffer on every node, as on one shared disk, a rebuild takes two to three times as long as it did. A chunk is short of a copy for that much longer.

## What was rejected
- **A third of the disk as the floor,** as volumes have. Three nodes would then move about 300 MB/s here, which is nearly the first row.
- **The background rate for catching up too.** A chunk that is written faster than that would never converge, and its writes would be slowed to protect its own log.
- **Dropping the send window and the write throttle.** A rate does not know a link of 8 KiB/s ([130](bugs/130-copy-over-a-slow-link.md)), or a disk that is slower than the writes ([100](bugs/100-copy-that-never-catches-up.md)).
- **A scrub at the disk's speed while idle.** With an hour's rest between passes, an idle disk of 4 TB would be read for half of all time. `scrub_rate` stays its ceiling.
