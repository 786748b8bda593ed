# Where a database waits on a mount

## The problem

With [FUSE inside the gateway](fuse-front-end.md), pgbench made 0.55 of its local rate, and `steady` on files delivered 63% of its pages, which stalled for 100 ms.
A 47 KiB write of the log took 914 µs behind the front end, against 412 for three raw copies.

## How it was measured

[database-speed.patch](database-speed.patch), on 38b08e1, has every option as a switch that changes while a cluster runs, a log of each hop, and the driver, `trial.py`.
The machines had 32 virtual cores, Linux 6.18, and three new stores on the one local disk. Each series had its own machine, so compare only within a series.

| Series | Method |
|---|---|
| 1 | The load runs on while the options take turns of 300 ms in random order, 3 s each in all |
| 2 | The same with turns of 150 ms, 3 to 6 s each |
| 3 | Three alternating runs of 6 s for each option |

The data was not checked in these runs, and they are shorter than the benchmarks' own. In series 1 and 2, differences under 10% in pgbench's rate and 25% in its p99 are noise,
because a turn may or may not meet a burst of pages. sysbench varies by 25%. A *commit* is one more client's transaction of a single insert. Times are in µs.

## What gained

### Rewrites of a page overlap in time

The front end submitted a write only once every earlier one that it overlapped had been answered. `steady`'s hottest page gets about 5% of the writes, 600 a second, and a page
takes 2.7 ms, so only 370 could pass: 62%. The rest of the client's 63 requests queued for that one page, which was the stall.

| `steady` on files, series 1 | Pages a second | Log p50 / p99 |
|---|---|---|
| local disk | 11,981 | 250 / 819 |
| one write of a page at a time | 7,731 | 791 / 1,282 |
| **rewrites overlap** | 12,101 | 905 / 2,242 |

The log's tail rose because the load is now delivered. Once submitted, a page had a p99 of 6 ms in both rows, while the stores were taking new space.

A write leaves early only if it lies within each earlier write that it overlaps, and its answer still waits its turn. Letting every overlapping write go would be wrong: a successor that
repeated the first of two partly overlapping writes, and then died, would leave the second torn.

### No write-back throttling

The commits' p99 was 6 to 7 ms, although the log's writes had a p99 of 1.2 ms behind the front end. Of the slowest 1.5% of commits, 57% met a burst of 90 or more requests. This one is typical:

| Time | |
|---|---|
| 0 | The transaction begins, with up to 95 requests in flight during it |
| 2,911 to 3,455 | A write of the log, which arrives when 27 are left |
| 5,635 to 6,392 | The next, when 30 are left |
| 6,628 | The commit returns |

So the log waited before it reached the gateway, until the burst had drained to about the kernel's limit for background writes. We take it that the throttle queues its waiters in order.
Most of the other slow commits that we looked at had no request at all for 30 to 50 ms, probably because the trial itself was changing the queue's settings.

### Polling for 3 ms after urgent input

Under pgbench the four loops were busy enough to poll, and still slept 1,000 to 1,400 times a second, since the window of 500 µs ended between commits. Input on an urgent connection
now extends it. The [other conditions](polling.md) stay: about 1,000 events a second, and no stalls. So idle nodes, bulk alone and a crowded machine poll no more than before.
The price is up to a whole core for each loop that carries a busy log.

| pgbench, 16 clients, series 3 | A second | To local | Commit p99 | To local |
|---|---|---|---|---|
| local disk | 8,131, 8,787 | | 1,849, 1,616 | |
| rewrites overlap | 4,520, 5,393, 5,045 | 0.60 | 6,785, 6,389, 6,524 | 3.8 |
| **and polling** | 4,891, 5,306, 5,188 | 0.61 | 7,179, 6,206, 5,770 | 3.6 |
| **and no throttling** | 5,081, 5,541, 5,830 | 0.66 | 4,564, 4,213, 3,496 | 2.4 |

Only the last p99 lies outside the range before it. Polling's gain is within the noise of each comparison, and it was kept because all of pgbench's point the same way:

| Series 2 | Local | 500 µs | 3 ms |
|---|---|---|---|
| pgbench, 16 clients | 7,183 | 4,376 | 4,914 |
| the same, everything on 4 cores | 5,627 | 3,087 | 3,146 |
| pgbench, 1 client beside the one that commits | 808 | 480 | 505 |
| sysbench, 16 clients | 4,876 | 3,111 | 3,016 |
| `steady`, the log's p99 | 898 | 2,293 | 2,076 |

## The profile

A write of PostgreSQL's log, 40 KiB at the median, in series 2. Each figure is the median time since the gateway submitted it.

| | Taken from the socket | Given to the store | Checksummed and copied | Submitted to the disk | Durable |
|---|---|---|---|---|---|
| leader | 47 | 202 | 226 | 259 | 521 |
| first follower | | 101 | 131 | 167 | 439 |
| second follower | | 117 | 152 | 176 | 468 |

The second copy is durable at 475, and the gateway answers at 532. So **the disk takes 300 µs and everything else 230:** 117 on the way out, 35 in the store, 24 to submit and 57 on the way back.
Reading the request from FUSE takes 17 before that. An append is 1.03 disk writes. The challenge delays the leader's copy by about 90 µs, but two followers are a majority.

## What did not gain

| pgbench, 16 clients | A second | The log behind the front end, p50 / p99 |
|---|---|---|
| *Series 1, always polling* | 4,648 | 583 / 1,701 |
| never polling | 3,346 | 977 / 1,825 |
| polling without yields | 4,665 | 587 / 1,545 |
| no challenge, which is unsafe and only bounds its cost | 4,536 | 595 / 1,297 |
| long disk writes never wait for a turn | 4,635 | 572 / 1,324 |
| a write and then a sync, in place of a synced write | 4,184 | 700 / 1,606 |
| pages always in portions | 4,194 | 580 / 1,424 |
| pages never in portions | 4,271 | 600 / 1,418 |
| `rq_affinity=2` | 3,927 | 581 / 1,422 |
| aged stores that no longer grow | 4,419 | 599 / 1,468 |
| *Series 2, polling as chosen* | 4,914 | 533 / 1,093 |
| the challenge is sent before the entries | 4,782 | 533 / 1,109 |
| the store starts an urgent write before its other work | 4,613 | 527 / 1,130 |
| the gateway sends before it answers | 4,765 | 537 / 1,091 |
| those three together | 4,471 | 537 / 1,237 |
| Reno in place of BBR | 4,854 | 527 / 1,072 |
| 32 KiB of bulk in a turn | 4,839 | 539 / 1,147 |
| no portions, and three batches of pages in flight | 4,892 | 530 / 1,179 |

None of series 2's options that we tried on `steady` moved its p99 (2,009 to 2,246, against 2,076). The last row gave sysbench 26% in series 1, and 4% when it was repeated.
A device with 32 requests cut the commits' p99 as much as no throttling did (3,914 and 4,209, against 5,741), but would cap a volume's depth. The two were not tried together.
Sending the challenge first starts the leader's write 100 µs sooner. That should matter when a follower is down, which was not measured.

## The distance left

| To the local disk | Now | Goal |
|---|---|---|
| pgbench, 16 clients | 0.66 | 0.75, missed |
| its commit p99 | 2.4 | 1.5, missed |
| pgbench, 1 client beside the one that commits | 0.63 | 0.7, missed |
| sysbench | 0.62 in series 2; 0.77 to 0.82 in series 1 | 0.75, not shown |
| `steady` on files: pages delivered | 100% | 98%, met |
| its log's p99 | 2.3 to 2.7 | 1.5, missed |

Only the first two rows were measured without throttling.

A commit waits for about two writes of the log: 325 µs each on the local disk, and 715 here. Of the 715, 300 are three copies on one disk, 230 are our hops, and the rest is the file system,
the loop device and PostgreSQL's own hand-over. Reaching 0.75 needs about 90 µs less, and reordering our steps gave none. What is left is to remove steps: followers that acknowledge
to the gateway (about 30 µs), and a driver without the loop device's worker thread. Neither was built. Under `steady` the disk alone takes 310 µs for an append, more than the whole local write.

## Wrong guesses

- That the pages stalled while a store's file grew.
- That a long urgent write is treated as bulk somewhere. It is when it starts on the disk, at a cost that we could not tell from noise.
- That stalls kept the loops from polling. Under pgbench on 32 cores there were almost none.
- That throttling does no harm, which [the first trial](fuse-front-end.md) concluded from rates on a noisy machine. Its harm is in the tail.
