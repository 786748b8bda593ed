# What the slowest appends through a mount have in common

## The problem

Under `steady`, a mount with TLS and 200 chunks has a [p99 of 1,825 µs](figures-of-0.4.md#e1912917-beside-030), and NBD with one chunk and no TLS has 1,147. The goal is twice the local disk's, or about 1,200.
pgbench makes 0.50 of its local rate, against a goal of 0.8. **Nothing here gained beyond the noise, so no code changed, and both goals are still missed.**

## How it was measured

On the benchmark machine (32 virtual cores, Linux 6.18), in the waived mode, with a loop device in memory for each copy. [The patch](tail-of-a-mount.patch), on 8b827557, has the switches, the traces and the driver, `trial/rig.py`.
Variants took random turns of 0.5 s on one cluster, each with no workers at first and a ramp of 50 ms, as in `parvol-bench`. fio wrote to 512 MiB that had been aged with 1,536 MiB. Each run had a new cluster.
Afterwards each block's checksum and place were checked, but not that it was the last write. The runs of the next table and of pgbench were not checked. Times are in µs.

## Which difference costs what

This is one run of five turns (`--more 1`), with one cluster for each column. The local file had 155 / 564.

| The log's p50 / p99 | No TLS | TLS |
|---|---|---|
| NBD, one chunk | 435 / 1,199 | 488 / 1,526 |
| A mount, one chunk | 506 / 1,447 | 533 / 1,652 |
| A mount, 200 chunks | 546 / 1,579 | 619 / 1,812 |

**No one of the three makes the gap.** TLS adds 205 to 327, the mount 126 to 248, and the chunks 132 to 160. A p99 of five turns is uncertain by about 100.
Each also lengthens the pages' mean wait, together from 1,646 to 3,022. fio waits for all its pages before it pauses, so its bursts grow with that.

## Half or more of the slowest 1% come just after the load starts

In three runs, 38, 30 and 33 of the slowest 49 or 50 appends ended between 50 and 100 ms after the start of their turn. That is a tenth of the measured time. On another machine it was 24, 21 and 27.
This is one more run, of eight turns (`--profile`):

| From, ms | The log's p50 / p90 | Pages a millisecond | The local file's p50 / p90 |
|---|---|---|---|
| 0 | 1,576 / 2,961 | 2 | 191 / 400 |
| 20 | 1,955 / 3,205 | 9 | 191 / 365 |
| 50, where measuring begins | 1,312 / 2,180 | 12 | 179 / 354 |
| 80 | 982 / 1,387 | 15 | 173 / 334 |
| 130 | 775 / 1,173 | 14 | 173 / 358 |
| 250 | 674 / 1,025 | 12 | 171 / 331 |

| p99 | From 50 ms on | From 200 ms on |
|---|---|---|
| The mount, three runs | 1,901; 1,877; 1,894 | 1,626; 1,669; 1,568 |
| The local file, one run | 630 | 625 |

So **a volume that was idle needs about 100 ms to reach its speed,** and as long again to catch up. A local file needs none. NBD without TLS does the same: 18 of its slowest 28 were that early.
A longer ramp would show about 2.6 times the local p99 in place of 3.0. The benchmark keeps its ramp, since a checkpoint after a quiet spell is as sudden.

Our guess at the cause is that the loops begin on cores that they share. Between 50 and 100 ms the three nodes' loops were put on a core 11 times a millisecond, and later 0.07 times.
The kernel's unbound workers, which serve the loop devices, waited over 200 µs behind a node's loop 37 times in that stretch of three turns, and never later.
This machine's kernel is started with `sched_vcpu_pack=15`, which by its name packs threads that have been idle onto few cores. **No other kernel was tried,** and moving the loops [did not end the slow start](#scheduling), so it may be this machine's, or ours.

## The rest mostly wait in the kernel

This is one trace of 2,000 appends under a load that had run for 0.8 s (`--trace`). A cell is the mean over the appends between two percentiles.

| While | 40 to 60 | 97 to 99.5 |
|---|---|---|
| **The answer has left the gateway, and the client has yet to run** | 79 | **327** |
| **The gateway is idle,** as when the append has yet to reach it | 45 | **276** |
| The disk writes | 174 | 305 |
| The nodes' loops receive and advance their groups | 131 | 230 |
| The gateway takes and submits writes | 23 | 129 |
| All | 627 | 1,473 |

The scheduler's tracepoints (`--sched`) show threads that wait for a core, although 8 to 12 of the 32 are unused. These are the waits of over 200 µs in three turns from 100 ms on, so beside 1,350 appends.
They were not matched with single appends.

| Who waits | Behind | Times | Mean |
|---|---|---|---|
| An unbound worker of the kernel | fio's thread of pages | 159 | 719 |
| The same | One of our network workers | 184 | 327 |
| A worker of io_uring | The same | 80 | 291 |
| Another worker of the kernel | The same | 52 | 337 |
| fio's thread of the log | The same | 39 | 312 |
| *With the local file:* an unbound worker | fio's thread of pages | 71 | 253 |

**It is no periodic task.** A node's housekeeping took 4 µs on average, and one node had only 25 stretches of work of over 150 µs in 2 s. No append was taken for a page.
Nor is it the log's move to another extent or chunk: those appends were 1 of the slowest 148.

## What did not gain

| The log's p99, three runs of four turns | |
|---|---|
| **As it is** | 1,889; 1,843; 1,723 |
| A rare small write passes the pages in the gateway, as an append does. All rows below have this too | 1,624; 2,011; 1,694 |
| The gateway submits no page while the kernel has more requests | 1,843; 1,872; 1,885 |
| That, with 32 KiB and two answers in a turn | 1,754; 1,826; 1,716 |
| That, and no page while an append is out, in place of the shorter turns | 1,668; 1,828; 1,726 |
| Housekeeping once a second | 1,826; 1,828; 1,752 |
| No pacing but the hold during an append | 1,763; 2,324; 2,088 |
| `rq_affinity=1` | 1,812; 2,084; 2,056 |
| No merging of requests, and no statistics | 1,774; 1,927; 1,980 |
| Workers from the first 10 ms on | 1,746; 1,826; 1,779 |
| Polling after stalls, and in an idle gateway | 1,671; 1,715; 1,762 |
| A loop takes 32 KiB from a worker in a turn, not 128 | 1,791; 1,630; 1,577 |

The last two looked like gains of up to a tenth. They were tried again, each by itself.

| Three runs of nine turns | p50 | p99 |
|---|---|---|
| **As it is** | 752; 770; 711 | 1,901; 1,877; 1,894 |
| 1. 32 KiB from a worker | 749; 766; 733 | 1,876; 1,906; 1,760 |
| That, and the worker's batches as short | 740; 771; 751 | 1,749; 1,867; 1,801 |
| 2. A rare small write passes | 787; 760; 737 | 2,020; 1,887; 1,801 |
| 3. Polling after stalls | 764; 714; 729 | 1,885; 1,755; 1,832 |
| 4. An idle gateway polls | 730; 783; 747 | 1,823; 1,832; 1,815 |
| All four | 764; 803; 724 | 1,813; 1,862; 1,823 |

All four together gain 1 to 5%, and the second, which touches one append in 170, moves the figure by 6% either way. So that is noise, or too little to pay for with a database's core.
The shorter turns took 22,100 pages a second flat out, against 22,600. A trial of pinned loops was void, because their workers inherited the one core.

### Scheduling

No append passes through a network worker, so a worker could give way to any thread that wakes. And a polling loop could leave a core that it shares.

| Three runs of nine turns | p99 | From 200 ms on | Of the slowest 48 to 50, before 100 ms |
|---|---|---|---|
| **As it is** | 1,736; 1,777; 1,935 | 1,587; 1,658; 1,665 | 24; 21; 27 |
| 1. Workers have slices of 30 ms | 1,679; 1,828; 1,872 | 1,485; 1,568; 1,611 | 22; 30; 30 |
| The loops too | 1,740; 1,748; 1,791 | 1,483; 1,421; 1,583 | 27; 37; 20 |
| Workers are `SCHED_BATCH` | 1,675; 1,764; 1,818 | 1,501; 1,486; 1,739 | 23; 25; 25 |
| Workers are `SCHED_IDLE` | 1,614; 1,762; 1,863 | 1,428; 1,518; 1,624 | 23; 30; 26 |
| 2. A loop moves to another core after a yield of over 100 µs | 1,874; 1,835; 1,897 | 1,447; 1,547; 1,718 | 33; 26; 21 |
| 1 and 2 | 1,852; 1,792; 1,903 | 1,422; 1,579; 1,672 | 27; 29; 32 |

Every median of the p99 lies within the range of the first row. Long slices took 3 to 14% off the later part in each run, which may be real. They were not tried on a host with no core to spare, and were not kept.

## pgbench

In one run of two turns, 16 clients made 9,464 transactions a second locally and 4,911 on the mount. Polling without end gave 4,928, `rq_affinity=1` 4,942, and passing small writes 5,256, all within the 4,538 to 5,284 of the plain turns.
Urgent writes, which are the log's, have 40 KiB and follow each other: on average 585 from the gateway's reading one to its answer, and 206 until it has the next.

## The roofline, and what stands in the way

**The tail.** Without the slow start it would be about 1,620. Of the 850 between the traced median and tail, about 480 passes outside our loops before and after the append, 130 in the disk, and 200 in our work on pages.
So no order of our own steps can gain more than about 200, which is why none has. The goal needs both the slow start and most of the waits for cores to go.

**pgbench.** With as many commits in each write, 0.8 needs a write every 510 in place of 790. The time outside the gateway and a disk write of only 4 KiB take 380 of that.
This leaves 130 for our hops, where the median append of `steady` spends 310. It needs fewer hops.

Next, run `--profile` on a stock kernel. If the slow start is there too, find what the nodes wait for in their first 50 ms. Then try long slices again, in longer turns and beside a database that fills its host.

Not measured: the safe mode, the kernel's NBD driver, and the easier shape in which 0.3.0 gave pgbench 0.65.
