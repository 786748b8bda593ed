# Threads that read and answer the kernel

## The problem

One mounted volume took about 30,000 pages a second from 3, 6 or 12 nodes, and twice the depth only doubled the wait. One thread read FUSE, copied, hashed, ordered, sent and answered.
The goals were twice that rate, 98% of `busy`, and a p99 of the log under `steady` of twice the local disk's.

**The rate rose by a fifth, and the p99 did not move.** All three goals are still missed.

## Which stage was saturated

This is a profile of the gateway's loop at 27,700 pages a second, with six nodes in memory, TLS and 200 chunks. It is from the development machine, beside compilers, so only the shares count.

| | % of the loop |
|---|---:|
| Answering FUSE. Half of that is the interrupt that the kernel sends to the request's core | 32 |
| Reading FUSE, which copies the data | 28 |
| All else: the order, hashing, the client and the hand-over to the network's workers | 40 |

The loop hardly polled, so it was the saturated stage. The load's own thread used 0.43 of a core, and the loop driver's worker was not among the thirty busiest names.

## The design

The loop keeps the order, and everything that a database waits for. Two threads take FUSE's calls while it is overloaded, which the transport already decides for its workers.

- **One thread reads.** There is a single `Intake`, which the loop lends and gets back through the queue of the requests. So the order of arrival needs no lock and no numbering. The thread also copies and hashes. The `nbd` driver has the same.
- **One answers** bulk writes, and reads when eight or more are in progress. A request stays pending until the thread has answered it, since a successor may still repeat it. The `nbd` driver needs none: its answers share one call, and the kernel ends them on a thread of its own.
- **A slot owns its part of the shared memory,** and moves between threads as a value. Its layout is unchanged, so gateways of 0.4.0 and of this version replace each other.

## What each gains

These are from the benchmark machine (32 virtual cores, Linux 6.18), in the waived mode. Variants were switches in one build, each with a new cluster in each run, and all data was read back.
Here the threads ran whenever the network had workers. The middle run of six nodes was void, because the host took the cores.

| Six nodes in memory, uniform pages | Thousands of pages a second | `busy`: thousands of pages, of 38 | Its appends, of 2,000 | The gateway's cores |
|---|---|---|---|---|
| No threads | 30.2; 30.6 | 29.0; 28.1 | 1,117; 1,113 | 2.5 |
| One answers | 33.4; 32.5 | 30.2; 29.5 | 1,111; 1,253 | 2.8 |
| One reads | 36.2; 35.2 | 32.6; 33.7 | 1,091; 1,083 | 3.6 |
| **Both** | 35.3; 36.5 | 34.8; 35.2 | 1,275; 1,226 | 3.9 |
| Both, and the one that answers polls | 36.8; 37.0 | 33.6; 34.9 | 1,001; 1,118 | 4.5 |

| `steady` on three nodes with a disk each | The log's p99, µs | The gateway's CPU for a request, µs |
|---|---|---|
| The local disk | 699; 630; 618 | |
| No threads | 1,643; 1,723; 1,823 | 110 |
| One answers | 1,817; 1,821; 1,866 | 118 |
| One reads | 1,757; 1,914; 1,851 | 179 |
| Both | 1,861; 1,737; 1,890 | 187 |
| Both, and the one that answers polls | 1,798; 1,885; 1,970 | 250 |

Under `steady` the threads cost a core and gain nothing. So **they start only when the loop is 85% busy,** and with ten cores or more. A second benchmark had that rule. Its third run of six nodes was void.

| Six nodes in memory | Thousands of pages a second | `busy`: thousands of pages | Its appends |
|---|---|---|---|
| No threads | 30.4; 27.3 | 26.4; 28.1 | 1,224; 1,223 |
| **From 85%** | 36.5; 36.1 | 34.3; 35.6 | 1,223; 1,269 |
| From 65% | 36.7; 36.0 | 35.0; 33.9 | 1,274; 1,065 |

With it, `steady` on three nodes starts no thread: the gateway's CPU was 108 to 112.

**The cost.** The thread that reads polls, so an overloaded gateway takes 1.4 more cores. The threads stay until the loop is under a third as busy, so `steady` straight after `busy` kept them, at 3.0 cores in place of 1.8.

## Several loops for a disk, and cores of their own

The next guesses were that the nodes' loops make the tail, or that loops which start on a shared core do. [This patch](kernel-threads-loops.patch) gives each server three stores on its one disk, each a node with a loop, or pins each loop to a core and its workers to seven others.

| A mount, with a disk each | `steady`: the log's p99, µs | The nodes' CPU for a request | Thousands of skewed pages a second | `busy`, % delivered |
|---|---|---|---|---|
| The local disk | 572; 568; 582 | | | |
| **As it is** | 1,783; 1,808; 1,683 | 409 to 428 | 23.9; 23.8 | 48; 47 |
| Three loops for each disk | 2,182; 1,671; 1,646 | 833 to 839 | 24.2; 23.6 | 57; 59 |
| Pinned | 1,672; 1,646; 1,656 | 397 to 399 | | |
| Pinned, and the threads always run | 1,772; 1,732; 1,624 | 388 to 402 | | |

Three loops double the processor time, and move neither the tail nor the rate. Their pacers shared nothing, and each store syncs the disk by itself. Pinning takes about a twentieth off, which is too little to take cores from a database by default. Neither was kept.

## What stands in the way

- **The rate on six nodes.** Each node then stores 18,000 pages a second, and its loop [takes 48 µs for one](throughput-of-many-chunks.md), which is 87% of its time. That is inferred, and was not profiled again. Several loops in the gateway would gain nothing before that falls, so they were not built.
- **`busy`'s log** has one append in flight, so 2,000 a second allow 500 µs for each. The typical one takes 790 beside those pages, and [about 430 with none](../docs/performance.md#on-the-disk).
- **The tail is not in our loops.** Freeing the gateway's, tripling the nodes' and pinning all of them each leave it within a tenth. That agrees with [the trace](tail-of-a-mount.md#the-rest-mostly-wait-in-the-kernel), in which most of it passes in the loop driver, the disk and the client's waking.
  Evenly spaced pages on six nodes without disks give a p99 of 730 to 950 through the same mount. The `nbd` driver and ublk have no worker thread on the way in, and this kernel has neither.

## Wrong guesses

- That appends which wait in FUSE's queue behind pages are a tenth of the tail that a reader could save. A reader takes the pages no faster than the loop did, since the kernel copies each.
- That the nodes' loops limit three nodes with disks to 24,000 pages. With three times the loops the rate was the same. What limits those nine was not traced.

## Designs that lost

- **One thread for both calls** saves a core, and would saturate at about 50,000.
- **Always reading on a thread** adds a hop to a lone write, and a polling core to every mount.
- **Several readers** could copy at once. But a request's place is known only after its read, so each would have to wait for the others before it passed one on.
