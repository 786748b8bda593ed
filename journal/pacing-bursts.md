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
