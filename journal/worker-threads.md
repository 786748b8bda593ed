# Worker threads: a busy connection moves, and comes back

## The problem

A node was one thread, and so was a gateway. The leader of a hot chunk spent 45% of its core on sending and receiving
([hot-path.md](hot-path.md)), and an urgent write waited behind that work at every hop.

## The design

Every connection starts on its event loop. When that is saturated, each one that streams bulk is *offloaded*: its socket, TLS session, inbox and outbox move to a
worker, which has a reactor of its own and runs the same code on them. The worker passes the loop batches of whole, verified
messages ([transport.md](transport.md)), and the loop passes it outboxes, over channels that take no lock.

| Question | Choice | Rejected, on paper |
|---|---|---|
| What moves? | A whole connection | Its two directions apart: rustls has one state for both. Single jobs, such as a checksum: the kernel's copying costs several times as much. |
| When? | While the loop cannot keep up alone | Always: an idle node would hold threads, and a lone read would cross four of them. |
| Who handles damage, a half-close or an oversized NBD write? | The loop, after the connection has come back | The worker, which would be a second implementation of each rule. |
| How does NBD order two clients? | The loop's epoll still watches for a hang-up, and a question about unread input takes the connection back first | Answers from the worker's last report, which may be older than another client's request. |

## The roofline

One core sends a page of 16 KiB in 4 to 5 µs and receives it in 2 to 2.5, if calls are 64 KiB or more. CRC-32C adds 0.4 µs and AES-GCM 1.5.
So one worker for each connection allows about 200,000 pages a second, or 150,000 under TLS. But the leader spent 37 µs on a page, of which
only 14 are the transport's. **Workers alone can therefore give 1.6 times,** and more only as longer batches make the rest cheaper.

## The first version, and each change by itself

Three nodes, a gateway and fio on a quiet machine of 32 virtual cores (AMD EPYC), with a volume of 512 MiB in one chunk **on tmpfs**. Medians
of three alternating runs of 2 s, with ranges. Such short runs only steer, and they did not read their data back. This version offloaded
a connection at 100 MB/s in transfers of 32 KiB or more. CPU is of all four processes, in cores.

| | `pages`, thousands a second | `steady`: log p99, µs; CPU | `busy`: thousands of 38; log p99 | 1 MiB writes; reads, a second |
|---|---|---|---|---|
| d0e0d35 | 27 (10-31) | 594 (469-659); 4.0 | 16 (12-20); 553 | 620 (462-646); 931 (915-998) |
| No workers | 29 (28-29) | 449 (395-469); 4.0 | 19 (19-20); 494 | 540; 907 |
| **Workers** | 46 (35-51) | 506 (440-578); 10.0 | 35 (34-38); 782 | 1,294 (1,228-1,429); 1,721 (1,667-2,008) |
| They never poll | 41 (33-43) | 774 (684-799); 4.7 | 28 (27-29); 840 | |
| They poll for 60 µs, not 500 | 48 (43-50) | 618 (537-627); 5.3 | 32 (29-34); 897 | |
| Single pages count towards the rate | 53 (49-54) | 518 (465-602); 10.9 | 36 (35-38); 618 | |
| The loop takes 256 KiB of a connection in a turn, not 64 | 55 (54-56) | | 39 (39-39); 1,516 | |
| A system call for every wake-up, also of a loop that polls | 52 (51-54) | | 32 (27-33); 782 | |
| A worker keeps 1 MiB of receive blocks, not 64 | | | | 1,286; 1,878 |
| Under TLS | 50 (46-52) | 659 (618-692); 10.3 | | 965 (937-1,055) |

- **Under `steady`, workers cost six cores and gained nothing.** I had guessed that taking pages out of an append's way must shorten its tail.
  Workers that sleep are cheap, but make the tail longer.
- No fixed rate separates `steady` from saturation on every machine. So a loop now offloads only after it has been busy for 85% of 40 ms.
  A connection's rate at that moment is about what the loop can carry, and it comes back at three quarters of that.
- Counting only long transfers made connections go back and forth: a worker that polls reads each page as it arrives.
- The turn trades pages against the log's tail, as it did without threads. It is now 128 KiB, between the two sizes measured.
- Neither the cheaper wake-up nor the kept blocks raised a rate, although page faults were over 10% of a gateway's worker under long reads.
  Both save work on threads that are not the limit.
- The kept blocks had a price. Eight seconds after a burst of long writes, a gateway held 41 MiB and the nodes 38 to 72, against 10 and 27 to 53
  for d0e0d35: the allocator kept what the workers had freed. A worker now hands its blocks back to the kernel, which gave 22 and 29 to 39 in one run of a debug build.

**The table is of the first version.** The rule of 85% and the turn of 128 KiB were chosen from it. They were timed later, on another machine and together with every other change
up to 359a8ac, with the data read back. These are [all the runs](figures-of-0.2.md). Here `busy` counts the log's appends too.

| | `pages`, thousands a second | `steady`: log p99, µs; CPU | `busy`: thousands of 40; log p99 | 1 MiB writes; reads, a second |
|---|---|---|---|---|
| d0e0d35 | 30, 24, 24 | 1,004, 971, 831; 4.0 | 21, 17, 17; 537, 733, 856 | 578, 643, 484; 887, 826, 609 |
| **As shipped** | 48, 47 | 766, 823; 6.7, 5.6 | 41, 37; 1,237, 1,090 | 1,090, 1,054; 1,247, 1,251 |
| Under TLS | 38, 33 | 954, 1,204; 6.8, 7.1 | | |

[The threshold is now 50% of 10 ms](log-through-a-mount.md). The rule was meant to keep workers out of `steady`. Four loops cannot use over four cores, so it seems that they still start there.

## What was left

[A later change](payloads-off-the-loop.md) moved most of this off the loops.

With workers, all three nodes' loops are saturated by the store, and the workers are idle for about half of the time.

| A leader's loop, % of samples | Copying to or from tmpfs | GMAC | Copying or zeroing buffers | Index, space, maps and the allocator |
|---|---|---|---|---|
| Pages | 14 | 10 | 7 | over 25 |
| 1 MiB writes | 25 | 12 | 9 | over 18 |
| 1 MiB reads | 41 | 17 | 9 | over 6 |

Not yet tried: leaving long reads on tmpfs to io_uring's threads. Unlike writes, they take no lock on the file.

The gateway's loop still computes each write's CRC and its fingerprint, and moves the bytes of FUSE and of the kernel's NBD driver.
It was idle for about 70% of the time under `pages`, but an urgent write can wait there for both hashes of one long write.

## What the tests found

One suite runs inline, on workers, and with connections taken back every few turns, each with and without TLS. The tests with real
clients were also run with every connection forced onto a worker.

- A socket's `Drained` from before a move was passed up, with 57 MB still queued in its TLS session.
- A half-close that a worker had seen first was never announced, so the gateway kept that connection for ever.

One of six random fault rounds, with a low threshold for offloading, failed: seed 210 has an I/O timeout of 300 ms, and on a machine with a load of 100
about 8% of its requests timed out, so health never returned to ok. Without workers it had not settled after 100 s either.

Reading found a third fault. The node repeats a lost entry only while nothing is queued for that peer, and under load something is nearly
always on its way to a worker. It now asks `is_backed_up`, which counts only what waits for the socket.
