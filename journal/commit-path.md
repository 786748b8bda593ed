# One commit, hop by hop

## The problem

On a mount, pgbench made 0.62 of its local rate and sysbench 0.60, against a goal of 0.75. [The last trial](database-speed.md) timed only our own code,
and judged by a rate with 10% of noise. A prototype had once reached 0.75 to 0.8, so we looked for what it did differently.

## The profile

`perf record` traced the block layer, FUSE, the scheduler and the loops' system calls at d901690, under pgbench with 16 clients. The machine had 32 virtual cores and one virtio disk
with a single queue and no FUA. This is one typical write of the log, of 40 KiB, beside a local one of 80 KiB. Tracing makes each step a little longer. Times are in µs.

| Step | Volume | Local disk |
|---|---|---|
| `fdatasync` makes a request | 38 | 28 |
| The loop device's worker wakes on an idle core, and passes it to FUSE | 61 | |
| The gateway reads and hashes it | 29 | |
| To the leader, which gives it a slot | 65 | |
| To the second follower | 43 | |
| That checks it, places it and submits it | 52 | |
| **The disk writes** | 117 | 66 |
| **The disk flushes,** and the writer hears of it | 193 | 120 |
| The ack, and the leader's answer | 57 | |
| The loop device ends the request | 26 | |
| PostgreSQL wakes | 49 | 39 |
| All | 730 | 253 |

- **The flushes are the largest step.** The three writes end together. The first copy's flush then runs alone, and the second waits for it. Each takes about 60 µs, in three kernel threads
  on the one core that gets the disk's interrupts. A program that computes on that core holds them up for as long as 5 ms.
- **Pages decide the mean.** Half of the commits had the disk to themselves, and took 990 µs on average from one to the next. The 17% that met pages took about 1,750.
  On ext4 without a journal, which held the stores, each write to new space also costs a synced write of the inode.
- **MariaDB waits for pages, and less for its log.** It writes 2 MiB to its doublewrite buffer and then 128 pages, while its log is all but silent.
  Its writes of 16 KiB took 3.4 ms at the median, against 0.4 locally, because the stores [paced](pacing-writes.md) them for the sake of that log.

**The roofline.** Our hops are 246 µs of the 730. The kernel's part and three copies on one disk are 484, or 1.9 times the local write, whatever we do.

**The prototype did nothing that we lack.** Its 0.75 to 0.8 was with one client, cached data and no checkpoint. With 16 clients it made 0.56 to 0.84.

## The options

[commit-path.patch](commit-path.patch), on d136d70, has each as a switch, and the driver. The load ran on while the options took turns of 40 ms in random order, about 3 s each in all, on an idle machine
with new stores. The data was not checked. The *cycle* is the time from one write of the log to the next. Differences under about 15 µs in a median, 4% in a rate and 15% in a p99 are noise.

| Each by itself | pgbench, a second | Its cycle, p50 / p99 | `steady` on files: the log's p50 / p99 | |
|---|---|---|---|---|
| local disk | 7,468 | | 192 / 597 | |
| none | 4,533 | 820 / 2,486 | 656 / 2,038 | |
| 1. A store starts an urgent write before the rest of the step | 4,599 | 784 / 2,965 | 629 / 1,967 | kept |
| 2. An urgent connection receives 256 KiB in a call, not 64 | 4,759 | 800 / 2,424 | | kept |
| 3. One page is answered in a turn, and an urgent write is sent before more is read | 4,480 | 813 / 2,070 | 626 / 1,869 | |
| the same with four pages | | | 644 / 1,868 | kept |
| 4. TCP's acks wait until the loop is idle | 4,627 | 792 / 2,635 | 653 / 2,076 | |
| 5. The challenge leaves before the entries | 4,610 | 802 / 2,799 | | kept |
| 6. The leader writes its copy only at the first ack | 4,514 | 834 / 2,488 | | |
| 7. A write and a linked sync, in place of a synced write | 4,317 | 862 / 3,081 | | |
| the same, with io_uring's threads on the loop's core | 4,299 | 868 / 2,662 | | |
| 1 to 4 | 4,728 | 793 / 2,140 | 609 / 1,848 | |
| 1 to 5 | 4,628 | 780 / 2,119 | 593 / 1,822 | |
| 1 to 4, and 6 | 4,493 | 815 / 2,184 | 644 / 1,917 | |
| 1 to 4, and no loop ever sleeps | 4,807 | 778 / 1,851 | | |

So all that helps takes about 40 µs from 820, and a tenth from the tails. With options 1 to 4, sysbench made 3,210 a second against 3,161 without and 5,045 locally.
pgbench with one client and nothing else made 949 against 927, and 972 locally. The set that was kept was not timed as a whole in this trial.

- Each answer to the loop device costs the gateway 15 µs, since `ksoftirqd` takes its core to end the request. Thirty pages that ended together kept the log waiting for 400 µs.
  With one answer in a turn, pgbench's pages took 17% longer, so a turn has four.
- Deferred acks bring the entry to the second follower 9 µs sooner. Most of that is loopback's, where the receiver also does the sender's work for the ack. A loop that is never idle
  would need a timer as well, with our short retransmission timeout. We left it out.
- Without the leader's write the followers' copies are durable 46 µs sooner, but the commit then waits for the slower of two, and for one more ack.
- The trial sent the challenge first by sorting a flush by length. On a node with many peers that would put every ack ahead of an append, so the node now just queues the challenge earlier.

In runs of 3 to 5 s, two of each, none of these moved pgbench's rate beyond the noise: `lazytime`, `rq_affinity` 0 and 2, `iostats=0`, 32 requests, and `mq-deadline`.

## The benchmark's dirty limit

Its nodes of 1.5 GiB gave the mount a dirty limit of 24 MiB. They now have 64 GiB, which gives 1 GiB. That is a correction and no gain: pgbench made 4,297 and 5,067 a second with
the small nodes, and 4,844 and 5,086 with the large ones. The stores now also go on growing during a run.

## A lone read

`read` had gone from 2.4 to 4.5 times the local disk. Most of that is the other machine's local read, which took 43 µs in place of 69. In five alternating rounds of 1 s on 256 MiB,
the local disk took 48 µs (40 to 52), 0.1.0 took 153 (127 to 169), and d901690 took 144 (136 to 148). So there is no regression on a new store. An aged one, where earlier runs showed 8% and 25%, was not tried.

In a trace, a read spent 113 µs behind the front end: 54 from the leader's submission to the disk's completion, which hides the round to the followers, and 59 in two hops and four steps of a loop.
The goal of twice the local read leaves 48 µs for those and for the client's own hop to the gateway. It is missed, at 3.0.

## What it costs elsewhere

With the kept options, on a busy machine and a volume of 200 chunks without TLS, an idle mount and its gateway used 0.34% of a core. The gateway was killed five times under
4,000 writes a second, and the longest wait was 92 ms.

## Wrong guesses

- That the leader's copy, which comes between the followers', is what makes the flushes slow.
- That a sync from a polling core would beat the kernel's own after a synced write.
- That the gateway must yield after an answer. `ksoftirqd` preempts it anyway.

## What to try next

- **A loop that polls on the core with the disk's interrupts.** With the gateway pinned there, the cycle was 691, 664 and 671 µs, against 790, 707 and 703 with it pinned elsewhere. That core then never
  halts, and the scheduler keeps the database off it. It suits only a disk with one queue, and the processes that share the disk would have to agree which one goes there.
- Followers that acknowledge to the gateway would save one hop of about 25 µs. That is far from the largest gap, so it was not built.
- A disk for each replica, as in production, would take out the second flush and two thirds of the bytes.
