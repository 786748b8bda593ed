# Figures from before 0.1.0

Each section names its commit, and judges it by the goals of that time. [Performance](../docs/performance.md) has today's figures, and describes the workloads and the method.
The floor of these runs used no huge pages, and wrote over less of the disk ([floor.md](floor.md)).

Three nodes, a gateway and fio ran on one machine: 32 virtual cores, one virtual disk for all three copies, nothing
else running. Default settings, one hot chunk, new incompressible data. Compare only within a table. Times are in µs.

## The headline run

This is `make bench` with its defaults at 66ba202, on a quiet machine called A: the medians of five rounds of 10 s, with the lowest and highest. Every round
delivered 99.9% and was read back. Times are in µs.

| | local | floor | parvol | to local | to the floor | Goal |
|---|---|---|---|---|---|---|
| **steady, log p99** | 309 (230 to 791) | 522 (412 to 651) | **602** (537 to 725) | **1.95x** | **1.15x** | 1.5x the floor; in the end, 1.5x local, which is **missed** |
| steady, log p50 | 138 | 281 | 305 | 2.21x | 1.09x | |
| steady, log p99.9 | 510 | 659 | 1,073 (831 to 1,237) | 2.10x | 1.63x | |
| steady, log maximum | 3,380 | 1,276 | 1,847 (1,672 to 3,086) | | | |
| pages a second | 61,971 | 44,595 | 35,559 (28,112 to 44,063) | 0.57x | 0.80x | 0.75x |

The next figures are medians of two or three rounds of 5 to 8 s, on A and on a second machine, B. A's disk was slower in the first two rows than in the
full run, which flatters their ratios. [The journal](pacing-writes.md) has
every round, its commit and the profiles. **Machine B's disk falls to a fifth of its speed once more than about 16 GiB are being written**, which three nodes of 8 GiB
do and the floor does not. So B was also measured with `--size 2G`. Ratios are to the floor unless they say otherwise.

| | Goal | A, 4 GiB | B, 4 GiB | B, 2 GiB |
|---|---|---|---|---|
| **steady, p99**, half full | 1.5x | 942: **0.98x**, and 1.16x local | **missed**: as little as 52% delivered | 1,540: 1.47x, and 2.0x local |
| pages a second, half full | 0.75x | 28,200: 0.94x | **missed**: 9,100, 0.26x | 25,600: 0.79x; 0.74x in another run |
| steady, p99, 80% full | 2x | 550: 0.89x | **missed**: one round of three delivered, at 1.17x | |
| pages a second, 80% full | 0.55x | 35,200: 0.72x | **missed**: 18,100, 0.50x | |
| The same, uniform offsets | 0.55x | 23,800: 0.74x | **missed**: 10,600, 0.33x | |
| First writes over aged: steady p99 | 1.5x | **missed**: 1.79x, on 3 GiB | | |
| First writes over aged: pages | 0.7x | 0.95x, on 3 GiB | | |
| Ten minutes: the worst 10 s over the median | 1.5x | | | **missed**: 3.3x |
| commit, p50 / p99 | no worse than before | | | 408 / 659: 1.18x / 1.25x, as before on B |
| Disk bytes for each byte stored | 1.5 | 1.03 to 1.08, also at 80% full | | 1.06 |
| On loop devices: steady p99, pages | | | | 1,819 and 24,500 |

An empty cell was not measured. A's disk was faster during the run at 80% full than during the one half full, so its rows cannot be compared with each other.
At 80% full on A, the log's p99.9 was 713 and its maximum 1,287. With 2 GiB on B they were about 2,400 and 5,000. With 4 GiB on B, single pages waited up to 195 ms.

A store of 4 TB restarts in about 4 s and keeps to 2 GiB of memory. [Its measurements](paged-index.md) are of the store alone.

## What the fixes up to 760372a cost

The [fixes](README.md#bugs) between 161ab0e and 760372a were not tuned. The two were run in turn on an idle machine of 32 cores, three times each, with
`make bench ARGS="--volume-only --size 2G --rounds 1 --seconds 6 --ramp 4 commit steady pages read"`. Every run delivered at least 99.3% and was read back.
These are the medians, with the lowest and highest run. Times are in microseconds.

| | 161ab0e | 760372a | Ratio |
|---|---|---|---|
| steady, log p99 | 1,516 (1,384 to 1,647) | 1,892 (1,597 to 2,114) | 1.25x |
| steady, log p99.9 | 3,260 (2,900 to 6,455) | 4,227 (3,031 to 5,276) | 1.30x |
| commit, p50 | 428 (416 to 477) | 469 (449 to 494) | 1.10x |
| commit, p99 | 766 (717 to 1,122) | 1,106 (709 to 1,466) | 1.44x |
| pages a second | 24,023 (23,362 to 29,080) | 23,926 (20,200 to 24,015) | 1.00x |
| read, p50 | 200 (196 to 228) | 222 (202 to 241) | 1.11x |

Every median is worse, but in every row the ranges overlap, so the ratios are rough. The same comparison at d63d386 gave 1.13x for the log's p99,
1.40x for its p99.9, 1.19x for commit's p99 and 0.85x for pages. At 862d78d it gave 1.03x for the log's p99, 1.17x for its p99.9 and 0.92x for pages.
The keyed checksum takes 0.9 µs for 16 KiB in place of 0.5, and the index needs a quarter more memory, so the figures for a store of 4 TB above are optimistic.
Slow replicas, lost packets and TLS were not measured again. Two costs do not show in this run:

- A chunk that is written faster than it can be copied is slowed during a rebuild, to as little as a sixteenth of its rate ([bug 100](bugs/100-copy-that-never-catches-up.md)).
- A copy starts slowly, and can take twice as long from a saturated disk ([bug 120](bugs/120-copy-beside-a-high-latency.md)).

**Everything below was measured at 275214c, before the present store.** Most figures are medians of three alternating rounds of one or two
seconds on a small volume, which flatters them.

## Beside the local disk and the baseline

`make bench ARGS="--size 512M --rounds 3 --seconds 2 --age 0 --ramp 0 --parvol BASELINE --parvol target/release/parvol commit steady pages read"`,
where the [baseline](baseline.md) is a build of 3ec0424. Every block was read back.

| | local | baseline | 275214c | over local |
|---|---|---|---|---|
| **steady, p99** (worst round) | 995 (1,073) | 3,195 (3,555), 81% delivered | **2,114** (2,277) | 2.1x |
| steady, p99.9 / maximum | 2,245 / 3,707 | 6,390 / 7,022 | 3,588 / 4,741 | |
| commit, p50 / p99 | 109 / 232 | 412 / 856 | 375 / 635 | 3.4x / 2.7x |
| pages a second | 42,811 | 21,126 | 18,315 | 0.43x |
| read, p50 | 55 | 194 | 187 | 3.4x |
| CPU of three nodes for each write: pages / steady | | 131 / 220 | 140 / 239 | |

The log's tail has improved since the baseline, and pages a second have fallen by an eighth.

## Beside Ceph

`make bench ARGS="--size 256M --rounds 3 --seconds 1 --age 0 --ramp 0 --ceph commit steady pages read"`, with Debian's Ceph 16 and three replicas.

![Each workload on the local disk, Ceph and parvol at 275214c](beside-ceph.svg)

`make bench ARGS="--draw journal/beside-ceph.txt"` draws it.

| | local | parvol | Ceph RBD |
|---|---|---|---|
| steady, p99 | 922 | 2,441, 96.8% delivered | 11,207, 14% delivered |
| commit, p50 / p99 | 125 / 247 | 408 / 741 | 2,736 / 3,621 |
| pages a second | 51,060 | 16,961 | 6,815 |
| read, p50 | 61 | 202 | 528 |

## Longer runs

On 4 GiB, alternating with *the floor*: a C relay that makes three synced copies on the same disk, with no
consensus, checksums or index. It preceded the floor of `make bench`, and did not hold pages back. The replicas were compared afterwards, but the data
was not checked against what was written. The virtual disk slowed down severalfold at times, for both.

| | floor | parvol | ratio | goal |
|---|---|---|---|---|
| steady, p99, five rounds of 8 s | 1,548 (1,253 to 6,259) | 2,834 (1,516 to 15,139), **88% of appends delivered** | 1.8x | 1.2x, missed |
| steady, p99.9 / maximum | 3,031 / 16,118 | 3,981 / 33,652 | | |
| commit, p50 / p99 | 293 / 465 | 391 / 700 | 1.33x / 1.5x | 1.2x, missed |
| pages a second | 35,556 (9,846 to 42,446) | 9,677 (9,289 to 17,317) | 0.27x | 0.9x, missed |

[The journal](scattered-writes.md) has the cause: overwritten pages leave scattered gaps, and this disk is
limited by operations.

## The other goals

| | Goal | Measured | |
|---|---|---|---|
| read, p50 | 2.5x local | 3.4x | missed |
| busy, on tmpfs (`--dir /dev/shm/b busy`) | 40,000 a second | 19,779, log p99 831 | missed: the leader's thread is [saturated](hot-path.md) |
| CPU for each write, flat out / steady | 100 / 200 | 140 / 239 | missed |
| pages at 80% full (`--full`) | 0.55x the floor | about 13,500 a second, skewed or uniform | read from the last passes of ageing; no floor beside it |
| First writes (`first`) | 0.6x overwrites | | not measured on a whole cluster |
| An idle node | 1% of a core | 0.1 to 0.3% | [met](figures-of-scale.md) |
| TLS (`--tls`): commit p50 / pages a second | 15% | 20% / 30% | missed |

## Slow replicas and lost packets

`make bench ARGS="--blocking --size 256M --rounds 3 --seconds 2 --depths 64"`. These are single rounds of a run that was
cut short. With an MTU of 1500 and no offloads the cluster carried only 5,500 to 9,500 of the 13,000 writes a second,
**so none of them counts towards a goal**. Nor is there yet a table or plot of the other depths.

| The log's p99 (p99.9) | parallel | strict | goal for parallel |
|---|---|---|---|
| Healthy | 1,909 (5,276) | 2,277 (8,356) | |
| A follower paused | 1,712 (4,358) | 2,146 (4,555) | 1.25x healthy |
| A follower's disk 10 ms slow | 1,810 (7,569) | 3,490 (9,634) | 1.25x healthy |
| The leader's disk 10 ms slow | 1,876 (4,489) | 3,359 (6,717) | 1.5x healthy |
| 0.1% loss on every link | 2,966 (5,276) | 6,455 (8,585) | 1.5x healthy (10,000) |
| 1% loss, and a slow follower | 8,454 (13,304) | 13,173 (20,840) | 10,000 |
