# The log through a mount

## The problem

Through a mount with TLS and 200 chunks, `steady` had a p99 of 3.3 to 3.9 ms against 0.7 locally, and [87 to 94% of its log was delivered](figures-of-0.4.md). The goals are twice the local p99,
and 80,000 pages a second on three cores. **Both are missed.**

## How it was measured

On an idle machine of 32 virtual cores (AMD EPYC without AVX-512, Linux 6.18), in the waived mode, with a loop device in memory for each copy. [The patch](log-through-a-mount.patch) makes each option a switch.
The options took turns of 0.6 or 0.7 s in random order on one cluster, under fio with the benchmark's loads on a file of 256 MiB. **The data was not read back, and the stores were hardly aged.**
Series 1 is 085a9b93. Series 2 also had most of 0.4's work on the node and the store, a ramp of 50 ms, and no workers at the start of a turn. Times are in µs, as medians of the turns.
The same options gave a p99 of 2,146 and 2,376 on two clusters, so a difference of under a quarter means nothing.

## The hops

A lone append, by the kernel's tracepoints on a busier machine (Linux 7.3):

| From the block layer to fio | p50 | p99 | Ours? |
|---|---|---|---|
| The loop device's worker wakes | 47 | 125 | No. A local loop device has it too, and the NBD driver has none |
| The gateway reads the request | 7 | 54 | It polls |
| The gateway, the nodes and their disks | 349 | 789 | Yes |
| ksoftirqd wakes on the gateway's core, and ends the request | 10 | 16 | Removed |
| fio wakes | 45 | 117 | No |

The fourth hop is short, but it takes the gateway's core, for each page too. The thread that it wakes often stays there. So the loop spent 18 to 33% of its time waiting for a core.

## What gained

| Change, by itself | Load | Before | After |
|---|---|---|---|
| `rq_affinity=2`, series 1 | The loop's wait for its core, `steady`; flat out | 18%; 31% | 3%; 2% |
| | Uniform pages a second, 128 in flight | 26,700 | 29,500 |
| | A lone append, p50 / p99 | 424 / 963 | 399 / 864 |
| | 32 KiB, buffered and synced | 545 / 1,270 | 518 / 1,155 |
| | `steady`, p50 / p99 | 700 / 3,424 | 995 / 2,605 |
| Workers at 50% of 10 ms, not 85% of 40, series 2 | `steady`, p50 / p99 (range) | 1,204 / 3,981 (1,696 to 5,014) | 1,057 / 2,769 (1,597 to 3,228) |
| | The same on another cluster | | 807 / 2,056 (1,679 to 3,293) |
| Read-ahead of 1 MiB, not 128 KiB | A cold scan, MB/s | 210, 364, 359 | 795, 658, 735 |
| [An idle gateway sleeps](polling.md#an-idle-gateway) | Its CPU at 1,000 appends a second | 83% | 28% |

The first change alone made `steady`'s median *worse*: the loop no longer reached 85%, and so got no workers. The second cures that, at the price of about two more cores in the gateway under this load.
Read-ahead of 4 MiB gave 1.2 GB/s, but a fault on a mapped file reads that much too.

### All together, by the benchmark

9857b207 and f989f7ba ran in turn on the same kind of machine, with the data read back: `parvol-bench steady pages --machines metal --rounds 1 --seconds 2 --size 512M --age 1G`.

| Three runs each | Before | After |
|---|---|---|
| The local disk: `steady`'s p99 | 548; 871; 551 | 506; 614; 530 |
| **The mount: its p99** | 2,652; 3,694; 4,117 | 3,019; 2,032; 2,042 |
| Its p50 | 655; 900; 844 | 823; 721; 722 |
| % delivered | 100; 88.7; 88.3 | 86.5; 100; 100 |
| Pages a second; their p99 in ms | 22,292; 21,911; 22,072 and 6.2; 7.2; 7.0 | 23,280; 22,076; 22,900 and 4.4; 4.7; 5.2 |
| NBD, one chunk, no TLS: `steady`'s p50 | 448; 478; 459 | **480; 511; 486** |
| Its p99 | 1,140; 1,264; 1,176 | 1,153; 1,296; 1,306 |
| Its CPU for a write, nodes + gateway | 276+71; 331+72; 324+71 | **391+176; 403+176; 413+181** |
| Pages a second | 36,100; 33,154; 36,030 | 37,906; 35,390; 37,422 |

The mount's median p99 fell from 3,694 to 2,042, but one run gained nothing, and it is still 3.3 to 6 times the local disk's.
**Without TLS the earlier workers are a loss under `steady`:** 6% of the median, and over two cores. They stay because users run TLS. Using the lower threshold only on encrypted connections is the obvious next trial.

## What did not gain

| `steady`, series 2, five turns each | p50 / p90 / p99 |
|---|---|
| Both changes, all workers polling, and the kernel's queue read first | 717 / 1,270 / 2,146 |
| Without reading the queue first | 684 / 1,073 / 1,565 |
| With a thread for the answers | 692 / 1,122 / 1,794 |
| Pages held until an append is answered, for 1 ms at most | 700 / 1,221 / 2,376 |
| Pages held only while an append is in flight | 782 / 1,401 / 2,376 |
| Polling goes on after stalls | 782 / 1,335 / 2,040 |
| Workers at 25% | 881 / 1,450 / 2,343 |
| Turns of 32 KiB; no merging of requests (another cluster) | 758 / 1,221 / 1,794; 733 / 1,335 / 2,638 |

- **Reading up to 1 MiB from the kernel before sending any of it** cut an append's time in FUSE's queue from 1,473 to 202 at p99 in a trace, and was the best guess. But it turns pages into bursts, which the nodes then have.
- **Workers that always poll** gave 815 / 2,376 against 1,057 / 2,769 on one cluster and nothing on another, for two more cores in the nodes.
- **A thread for the answers** gave 34,700 pages against 33,400. `rq_affinity` had already moved most of that work.
- Pinned loops, a nice value of -20, slices of 100 µs, polling without yields and turns of 16 KiB (series 1, no workers) all left the p99 above 3,300.
- **Beside a buffered copy on its own volume** the log's p99 stays near 10 ms, as on the local loop device (11.6). Requests of 64 KiB and kyber changed nothing. Write-back throttling gave 7.8, but [holds up a buffered log](database-speed.md#no-write-back-throttling).

## The roofline, and what is left

Without workers the gateway takes 24,000 pages a second on this machine, so 41 µs each. A third is FUSE's two calls, a quarter is sending over loopback, 9% the cipher, 7% copies, and the rest our code.
Workers take about 40% of that, so **one loop can reach about 40,000,** and 80,000 would need over three cores here however they are divided.
It delivers 32,000 to 34,000, as does a gateway with a single worker. Every loop is then about as busy as it can be, so a second loop in the gateway was not built: three nodes could not show its gain.
`busy` gets 50 to 65% of its pages and at most half of its log.

In the slowest 3% of `steady`'s appends, sampled at 10 kHz, the loops mostly polled while the workers of the nodes' loop devices copied pages. So most of the remaining tail seems to be appends behind batches of pages at the disks. [A trace](appends-pass-pages.md) later showed otherwise.

Not measured: the kernel's NBD driver, which gets the same settings and loop, and the databases. Not tried: handing a write's slot on without a copy, and TLS records that are opened in place, each worth a few per cent by the profile.
