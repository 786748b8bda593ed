# Appends pass pages in a mount's gateway

## The problem

Through a mount with TLS and 200 chunks, `steady`'s log had a p99 of [2,310 µs](figures-of-0.4.md), 4.3 times the local disk's, against 1,064 over NBD.
[The last attempt](log-through-a-mount.md) blamed the disks, without a trace under load. The goals are twice the local p99, and 80,000 pages a second on three cores. **Both are still missed.**

## How it was measured

On idle machines of 32 virtual cores, in the waived mode, with a loop device in memory for each copy. [The patch](appends-pass-pages.patch), on dca428f3, has the switches, the trace and the driver.
Variants took 3 to 5 turns of about 0.5 s in random order under fio, on a file of 256 MiB that had been overwritten four times. Each block's checksum and place were checked afterwards, but not that it was the last write.
Each run had a new cluster. The traced log was written by a small program with native asynchronous I/O, beside fio's pages. Times are in µs. Series 1 is af0d4744, and series 2 has the first two changes below.

## Where an append waits

A cell is the mean over the appends between two percentiles, along the copy that made the majority, and the median of three runs. So columns do not add up exactly.

| Stage | Series 1: 40 to 60 | 97 to 99.5 | Series 2: 40 to 60 | 97 to 99.5 |
|---|---|---|---|---|
| **ext4, the loop device and FUSE, until the gateway has it** | 63 | **513** | 64 | **333** |
| Through the gateway, with TLS | 14 | 17 | 16 | 30 |
| To the leader | 41 | 56 | 40 | 71 |
| In the leader, until it sends | 68 | 102 | 62 | 88 |
| To a follower, until it submits | 69 | 87 | 68 | 83 |
| The disk | 177 | 369 | 186 | 351 |
| The ack, until the leader answers | 95 | 174 | 90 | 184 |
| To the gateway, and through it | 41 | 55 | 38 | 55 |
| The kernel ends the request, and the client wakes | 84 | 203 | 90 | 258 |
| All | 647 | 1,509 | 639 | 1,457 |

fio waits for all its pages before it pauses, so they come in bursts of about 35. An append behind one waited in FUSE's queue while the gateway did all its work on each page.

**In series 1 the trace found only 1,669 to 1,806 of 2,000 appends on the urgent connections.** The table leaves the others out, and they were the larger cause.

## What gained

**A log that starts again is recognised.** Each extent that a log had left stayed in the classifier's table. A write to its last MiB was taken for a sign of hot pages, however much later it came,
and no log was then believed within a MiB of that place. The trial starts each turn's log at the same offset of a fragmented file, and `parvol-bench` within what the turn before wrote.
So this flatters the benchmarks: a database meets it only if its log wraps or is reset within twelve extents. Both signs now expire.

**Appends and reads pass pages.** The gateway takes 256 KiB from the kernel in a turn, but submits only 64 KiB of the writes that are no appends. The others stay in their slots, not yet copied or hashed.
They count as held, so the existing rule orders whatever overlaps them. The earlier trial of reading ahead also sent all that it read at once, and had the fault above.

**A mount's workers sleep.** No append passes through them.

| Change, by itself | | Before | After |
|---|---|---|---|
| The classifier, on two machines | `steady`'s p99, six runs | 2,149 to 2,633 | 1,626 to 2,063 |
| | % of the log delivered | 85 to 95 | 98 to 100 |
| Appends pass pages | The p99, in pairs | 2,063; 1,736; 1,626; 1,998; 1,763; 1,712 | 1,650; 1,553; 1,469; 1,808; 1,607; 1,518 |
| | Thousands of pages flat out | 19.4; 21.1; 21.5 | 19.6; 20.5; 21.8 |
| Workers sleep | The gateway's cores under `steady` | 2.6 to 2.9 | 1.4 to 1.5 |
| | The p99 | 1,650; 1,553; 1,469; 1,808; 1,607; 1,518 | 1,598; 1,557; 1,517; 1,801; 1,521; 1,383 |
| | Thousands of pages flat out | 19.6; 20.5; 21.8 | 19.1; 22.5; 21.0 |

Connections without TLS again get workers only when their loop is 85% busy for 40 ms, as [the last attempt](log-through-a-mount.md#all-together-by-the-benchmark) suggested.

## What did not gain

| `steady`, series 2, three runs | p50 | p99 | Cores: gateway + nodes |
|---|---|---|---|
| The first two changes | 652; 757; 644 | 1,553; 1,808; 1,518 | 2.8 + 5.6 |
| A node takes no pages from its workers in a turn with urgent input | 643; 718; 633 | 1,588; 1,654; 1,513 | 2.8 + 5.5 |
| That, and 32 KiB from each in a turn | 646; 749; 633 | 1,562; 1,594; 1,477 | 2.8 + 5.7 |
| That, and 16 KiB | 707; 801; 701 | 1,650; 1,744; 1,563 | 2.9 + 6.4 |
| Reno in place of BBR | 619; 751; 649 | 1,705; 1,670; 1,583 | 2.8 + 5.5 |
| The store only holds pages during an append | 729; 787; 661 | 1,595; 2,228; 1,445 | 2.9 + 5.5 |
| One polling worker in the gateway | 617; 767; 667 | 1,511; 1,753; 1,692 | 2.2 + 5.6 |
| No workers in the gateway | 693; 875; 719 | 1,564; 2,023; 1,613 | 1.0 + 6.2 |
| **No workers at all** | 807; 907; 794 | 1,500; 1,755; 1,610 | 0.9 + 3.0 |

The last row has the same tail on half the cores, but a longer median, and one run delivered only 93%. So workers stay.

[A gate for pages in the client](appends-pass-pages-gate.patch), on af0d4744, tried windows of 10 and 16 pages, a gap of 55 µs between pages, and three phases relative to the log. None beat no gate in series 1, and the smaller window did not deliver the pages.
That series took some appends for pages, and so held them too. **It does not judge the gate,** which was not tried again.

## The roofline

**The tail.** With no pages at all, fio's appends through the mount had a p50 of 483 to 553 and a p99 of 808 to 943. The local p99 under `steady` was about 600, so the goal leaves about 370 for all that 12,000 pages add.
Of the 820 between the median and the tail, about 330 is in the disk and the client's waking, and about 115 passes while the gateway has nothing to do. About 165 is still the gateway's reading of pages, and about 150 the nodes' loops.
Removing both of ours would give about 1,150 in this table, which is the goal with nothing to spare. A driver with several queues and no worker thread, such as ublk, would shorten the first and last stages. This kernel has none.

**The rate.** Under `steady` the gateway's loop is 42 to 49% busy, or about 35 µs a request, of which FUSE's two calls are about half. So it allows about 28,000 a second, and more in longer batches.
Each node's loop is 60 to 64% busy, or 47 µs a request, and allows **21,000, which is what pages flat out get.** No setting of the gateway moved that by more than the noise.
So a second loop in the gateway was again not built: three nodes cannot show its gain. `busy` gets 40% of its pages and half of its log, and also waits for the nodes.
80,000 on three cores allows 37 µs a page for the loop, the cipher and the sockets together. They take about 80.

## Wrong guesses

- That the tail was appends behind pages at the disks. Appends that shared their disk explain about a tenth of it.
- That the nodes' long turns mattered. Short ones took about 100 off their hops in the traces, and nothing off the whole.
- That BBR's pacing delays bursts on loopback.

**`make bench` was not run again,** so the headline's own figure after these changes is not known, nor what the later workers do without TLS.
Also not measured: the kernel's NBD driver, which has the same front end, the safe mode, and the databases.
