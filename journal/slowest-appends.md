# Where the slowest appends wait

## The problem

Under `steady`, with a disk for each copy, the log's p99 was 1.8 to 2.8 times the local disk's. The floor has 1.4, which is the goal. **It is still missed:** 2.1 in the last run, on a tree with the change and the three patches
below, and a shorter path through the node. Pages flat out reach 0.65 of the local rate, against a goal of 0.85.

All figures are from idle machines of 32 virtual cores, in the waived mode, through NBD with one chunk, and from builds without link-time optimisation. Times are in µs. *A disk each* is a loop device in memory.
Variants took 6 to 20 random turns of 0.25 to 0.5 s on one aged cluster, which was then read back. Differences under 3% in a median, 15% in a p99 and 8% in a rate are noise. Compare only within a row or column.
[The trial's patch](slowest-appends-trial.patch), on 085a9b93, has the trace, the driver and most switches.

## The trace

A cell is the mean over the appends between two percentiles, along the copy that made the majority.

| Stage | 085a9b93: 40 to 60 | 97 to 99.5 | Sending first, with no forecast or portions: 40 to 60 | 97 to 99.5 |
|---|---|---|---|---|
| To the gateway, through it, and to the leader | 45 | 67 | 58 | 112 |
| In the leader, until it sends | 59 | 76 | 33 | 64 |
| To a follower, until it submits | 31 | 37 | 45 | 58 |
| **The disk** | 124 | **496** | 174 | 245 |
| The ack, until the leader answers | 66 | 105 | 69 | 137 |
| Through the gateway | 26 | 32 | 23 | 34 |
| The client wakes | 63 | 109 | 64 | 113 |
| All | 412 | 921 | 468 | 762 |

The second trace also looked for short messages between any two transfers of pages. Each is one run of 3 s, so their tails do not rank the two.

- **The disk is the largest part of the tail.** In a later trace under fio, most of that was in appends that had the disk to themselves: 162 near the median and 364 in the tail. A synced write there
  wakes a kernel thread on an idle core twice, at about 50 each. We did not find what makes the slow ones slow. ext4 without a journal also writes the inode at times.
- **The leader's loop is next.** Twelve thousand pages a second keep it two thirds busy, and an append passes it twice. That adds 40 to 90 in the tail.
- The journal's commits, the index and sleeping loops were each to blame for under 10.

**The roofline.** The local p99 was 420, so the goal is 590. The median append already takes 412, of which the disk and the client's own waking are 205. So the goal leaves 180 for the whole tail, and the disk and the client
alone add 120 to 420. It needs a median of about 300, as the relay in C has, and pacing cannot give that.

## What was kept

**The leader sends before it writes.** In the waived mode it submitted its own copy first, which takes 35 to 40, since the kernel wakes another core. Both followers' copies waited for that.

| p50 / p90 / p99 | Before | After |
|---|---|---|
| `steady`, a disk each | 432 / 598 / 768 | 428 / 571 / 735 |
| The same on another machine | 545 / 782 / 1,335 | 534 / 714 / 1,096 |
| `steady`, one disk | 496 / 645 / 923 | 484 / 656 / **1,113** |
| Appends at random times, one disk | 596 / 783 / 1,084 | 555 / 727 / 994 |

The gain is small, and near the noise. We expected 40 at the median, but the leader's own copy, which needs no ack, is now later.

## What gained, and is not in yet

**[Pace a burst of any length](slowest-appends-bursts.patch) just after an append.** Over 1.5 MiB it is not, and a neighbour's large writes are always over that. These are alternating runs of 2 s on two clusters, with `--trouble --disks each`.

| Beside writes of 1 MiB | Before | After |
|---|---|---|
| The log's p50 | 777; 781; 735 | 654; 645; 643 |
| Its p99 | 1,815; 1,612; 1,659 | 1,333; 1,262; 1,339 |
| The neighbour's MB/s | 402; 420; 459 | 412; 337; 376 |

The calmest healthy runs had a p99 of 780 to 865, so that is about 1.9 and 1.6 times healthy, against a goal of 1.5. A drain was run once: 1,578 before, and 2,622 with 95% delivered after.
That cluster's healthy run just before had 1,787, and copies have one batch in flight either way, so we suspect the host. It was not repeated. Rebuilds were not measured.

With the patch, `followers_have_another_leader_slow_the_volume_that_delays_a_log` fails under its own seed in the waived mode, at 2.4 times healthy ([below](#a-fragile-test)). That keeps it out.
Its timing also led the store's model to [bug 2360](bugs/2360-bad-sector-under-a-torn-append.md).

## The rules of pacing, each switched off

We expected to delete most of them. With a disk each and a regular log, none matters much: the p99 was 735 with all, 752 with holding and portions, 820 with holding alone and 807 with none.
On one virtual disk nearly each has a load that misses it. Cells have the log's p50 / p99, and thousands of pages a second if those run flat out.

| Without | Load | With it | Without it |
|---|---|---|---|
| Any rule | 1,000 appends, pages flat out | 670 / 1,413; 19.3 | 1,171 / 2,875; 25.6, and 79% of the log |
| Holding while an append is in flight | the same | 689 / 1,190; 20.1 | 842 / 2,156; 22.2 |
| Portions in a burst | the same | 689 / 1,190; 20.1 | 991 / 1,831; 23.0, and 95% of the log |
| A burst lasts until its queue is empty | the same | 689 / 1,190; 20.1 | 794 / 1,443; 19.5 |
| A portion is a third of the backlog | the same | 689 / 1,190; 20.1 | 590 / 1,005; **13.6** |
| The forecast | `steady` | 484 / 1,113 | 534 / 1,015, and a quarter more writes to the disk |
| Portions | appends at random times | 555 / 994 | 638 / 1,173 |
| A cost for each operation in a portion | the same | 612 / 1,013 | 647 / 1,091 |
| Silence by the log's own pauses, against a fixed 3 ms | the same | 612 / 1,013 | 604 / 1,243 |

The last two rows are within the noise, so those rules may yet go. The rule for slow disks needs a disk that we did not have. Under MariaDB's trace no variant stood out. So none was deleted. The rows with 689 / 1,190 and 612 / 1,013 had the patch for bursts throughout.

**A nearly full store could not judge them.** With 512 MiB of data on nodes of 640 MiB, every variant delivered only 9 to 20% of `steady`'s log, with a p99 of 21 to 37 ms. That was [bug 2361](bugs/2361-overwrites-crawl-on-nodes-that-are-all-but-full.md).

## What was not kept

| Thousands of pages a second | A disk each, three machines | One disk, two machines |
|---|---|---|
| Local | 65.5; 62.8; 58.3 | 59.7; 49.4 |
| As it is | 38.8; 38.4; 37.2 | 25.4; 24.7 |
| The next batch is written while the last syncs | 41.0; 38.1; - | 24.7; - |
| [The loop copies a batch that the disk waits for](slowest-appends-copy.patch), and no worker | -; 40.7; 38.8 | 26.2; 22.6 |
| [Both](slowest-appends-overlap.patch), which applies after the other | -; -; 40.0 | -; 24.4 |
| A second batch starts at 128 KiB | 43.3; 35.6; - | 26.7; - |
| No worker ever copies | 42.6; 39.5; - | 25.8; - |
| That, and the next batch is written while the last syncs | -; 39.4; - | 27.8; - |

None is beyond the noise on two machines. Through a mount, the loop's copying made 20.1 against 21.2. **The sync was not the limit:** the leader's loop is 88% busy, half of the time with receiving entries and advancing its replicas. Try them again once it is not.

The overlap keeps a sync for each batch, and its patch has a test that cuts the power at each step. With it, two `a_missed_trim_makes_room…` scenarios do not reach their state under seed 3, which would have to be understood first.

| Also tried under `steady`, a disk each: p50 / p99 | With | Without |
|---|---|---|
| The gateway receives no pages while an append is out | 411 / 703 | 428 / 735 |
| The same on one disk, with no forecast or portions | 531 / 1,131 | 536 / 1,039 |
| A look for short messages between any two transfers of pages | 422 / 739 | 428 / 735 |
| With no forecast or portions: nodes receive no pages while they hold an append | 437 / 787 | 443 / 820 |
| Turns of 32 KiB; no yielding; pinned loops | 451 / 803; 454 / 794; 474 / 901 | 443 / 820 |
| Pages always on workers; never | 443 / 758; 444 / 772 | 443 / 820 |

## A fragile test

`followers_have_another_leader_slow_the_volume_that_delays_a_log` fails under 2 of 16 other seeds with the limit on bursts, and under 3 without it: the log's p99 is 2.1 to 2.8 times healthy, where it allows 2.

## Ageing matters to the benchmark

On stores that had been overwritten once, `parvol-bench steady` gave 2.5 to 2.8 times local. Overwritten two or three times, it gave 2.1. These were different machines, so this is only a hint that the first figures include first writes.
