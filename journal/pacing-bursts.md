# Bursts of pages stay in portions

## The problem

Under `steady` the log's p99 was 1,600 to 2,100 µs, where the floor had 900 to 1,000. All times here are in µs, on machines with 32 virtual cores and one virtio disk under ext4.

We suspected a regression from the forecast, the scheduler or the workers. **There was none.** These are five alternating rounds of 3 s on 512 MiB, aged and read back:

| | p50 | p99 |
|---|---|---|
| local | 241 (204 to 293) | 963 (717 to 1,155) |
| floor | 424 (399 to 514) | 979 (791 to 1,012) |
| d901690, before all three | 635 (528 to 700) | 1,597 (1,384 to 1,942) |
| 73bd13a | 528 (489 to 848) | 1,597 (1,335 to 2,540), and one round delivered 97% |

## The profile

[pacing-bursts.patch](pacing-bursts.patch), on 73bd13a, has the trace, each option as a switch, and the driver. A cell is the mean over the appends near the median, or over the slowest 3%.

| Stage | No pages: median | `steady`: median | Slowest | Slowest, with option 2 |
|---|---|---|---|---|
| fio to the gateway, and back | 56 | 68 | 175 | 323 |
| Through the leader to the first store | 72 | 106 | 174 | 131 |
| Until two stores have submitted it | 13 | 21 | 28 | 26 |
| **Until two copies are durable** | 241 | 329 | **1,131** | 688 |
| Back to the gateway | 34 | 80 | 122 | 96 |

**The tail was a cycle.** Seven of twelve slow appends, traced with the block layer, came just after each node had given the disk 512 KiB or more.
A slow append holds pages back, so a burst gathers. A burst of over 512 KiB turned pacing off. The log, now late, sent its next append at once, and that waited for up to 3 MiB.
Three slow appends in a row also ended the portions, since the disk then counted as slow.

## The options

The load ran on while the options took turns of 100 ms in random order, for 2 to 4 s each. The data was not checked. Differences under 5% in a median and 10% in a p99 are noise.
Each cell has the log's p50 / p99, and then thousands of pages a second. More than the 12 that are offered means that it made up for another option.

| | `steady` | `poisson-log` | `eager-log` | `steady` on files | 2,000 appends offered, pages flat out |
|---|---|---|---|---|---|
| As it was | 607 / 1,721; 13.0 | 536 / 1,343 | 572 / 1,584; 12.0 | 542 / 1,622; 12.1 | 1,055 / 2,286; 22.5 |
| 1. A burst goes in portions of 3/8 of the backlog | 566 / 1,410; 12.6 | 532 / 1,229 | 574 / 1,508; 12.1 | 541 / 1,579; 12.6 | 739 / 1,438; 16.0 |
| 2. That, and no forecast | 613 / 1,325; 13.5 | 530 / 1,199 | 541 / 1,321; 12.0 | 563 / 1,466; 12.5 | 711 / 1,341; 16.1 |
| 3. As 2, with portions of 1/8; a batch starts while the last syncs | 574 / 1,289; 12.8 | 517 / 1,208 | 541 / 1,269; **11.4** | 567 / 1,617; 12.7 | 604 / 1,217; 12.7 |
| 4. As 3, with the forecast | 497 / 1,111; **6.8** | 514 / 1,259 | 532 / 1,281; **11.7** | 512 / 1,512; **9.1** | 641 / 1,458; 13.0 |
| 5. As 3, with longer portions that wait from 200 before a forecast append | 542 / 1,274; 12.7 | 548 / 1,166 | 543 / 1,282; 12.1 | 552 / 1,643; 12.5 | 671 / 1,354; 14.5 |

We chose 2, since it had the most pages to spare and removed a mechanism.
The last column is the price: 28% fewer pages when both streams are saturated, for 1,302 appends a second in place of 880.

Two things differ from the trial. A portion is a third of the backlog's bytes, not of its cost, so that a fuller store delivers as much. And a burst is paced only for 1 ms after an append, and only up to 1.5 MiB.
MariaDB waits for bursts of 2 MiB while its log is nearly silent, and option 3 without those limits took its pages from 2,658 to 3,280 at the median.

## Removing the forecast was wrong

`make bench` ran a75068db with and without that change, in alternating rounds on 1 GiB, aged and read back. Each cell has one value for each round.

| | Before | Option 2 |
|---|---|---|
| `steady`, half full: p50 | 444, 537, 444, 594, 528 | 494, 717, 545, 651, 602 |
| Its p99 | 1,004, 1,450, 1,106, 1,597, 1,516 | 1,090, 5,603 with 67% delivered, 1,335, 4,080, 1,597 |
| `steady`, 80% full: p99 | 2,572, 2,310, 2,212 | 1,761, 1,827, 1,614 |
| `busy` on tmpfs: p99; the least delivered | 864, 791, 905; 99% | 1,012, 881, 840; 94% |

The short turns had misled us. Options that fell behind probably left a burst to the next, which started the very cycle that we were measuring. Left alone on a half-full store, the forecast seldom lets one gather.
Whether the two bad rounds were the disk's is not known; the floor had 2,638 beside the second.

**So the forecast is back, and option 2 applies only during a burst.**

## What did not gain

| | With it | Without |
|---|---|---|
| The gateway on the core with the disk's interrupts: `steady` | 703 / 1,387 | 660 / 1,369 |
| The same: pgbench a second | 5,548 | 5,396 |
| Each loop on a core of its own, and the client elsewhere: `steady` | 643 / 1,329 | 660 / 1,369 |
| The same: pgbench | 5,553 | 5,396 |
| Loops that never sleep; that never yield: pgbench | 5,331; 5,507 | 5,396 |
| Pages always on workers: `steady` | 751 / 1,811 | 672 / 1,734 |
| `pages`: a batch starts while the last syncs; the loop copies; both | 23,778; 22,986; 24,538 | 22,492 |

The last row may be a gain, but rests on 1.4 s for each. Spinning at idle priority, to keep cores from halting, made every tail longer. The loops took it for a crowded machine and slept,
which spoiled that whole run. It did show what polling is worth: pgbench made 4,372 with it and 3,574 without.

## The result

In [five alternating rounds](figures-of-0.2.md#the-runs-of-4ab693c1), the p99 fell from 73bd13a's 1,860 to 1,516, and the p50 from 676 to 594. Other changes lie between the two as well.

**But one round again had 6,455, and delivered 56%.** Half full, that makes three slow rounds in ten with bursts in portions, none in ten without, and none in ten of d0e0d35. So this change is a suspect.
Against that, earlier runs gave the floor 4,227 and d0e0d35 3,850 on a quiet host, though with the load delivered. None of the slow rounds was traced.
Either the disk has slow spells, which portions make worse, or a thread computes on the core with its interrupts. Trace that first.

## The distance left

| | Now | Goal | Where it goes |
|---|---|---|---|
| `steady`, p99 | 2.2x local | 1.0 | The floor itself has 1.3. With portions, the slowest appends mostly waited 400 to 1,000 outside the gateway, or 600 in the kernel between a write and its flush |
| On files | 2.7x | 1.5 | The same, and the loop device: a p99 of 1,466 was 900 behind the front end |
| `commit` | 1.24x floor | 1.0 | Of a lone append's 419, the disk has 241, with two flushes in a row. Our hops have 119 |
| `read` | 5.0x local | 2.0 | Of 213, NBD and fio take 72. The leader's disk and its round to the followers both end after about 90 more |
| `pages` | 0.56x local | 0.9 | A batch is 3 to 12 scattered writes and a sync, where the floor makes one write |
| pgbench | 0.65x | 0.75 | A write of the log takes 513 behind the front end: 114 out, 31 in the store, 310 on the disk and 53 back |
| MariaDB | 0.55x | 0.75 | It also reads, at 374 a page, and stops for bursts of 2 MiB. Another machine gave 0.60 before this change; the two were not alternated |

On ext4 without a journal, a synced write often writes the inode's block too, for 50 to 100. Fat LTO, and hashing a mount's pages off the loop, were not tried.
