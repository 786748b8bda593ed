# One scheduler for each disk

## The problem
Nothing limited reads but memory, so a neighbour with 32 reads of 1 MiB in flight put 20 ms of work before every append: 44 times the log's p99, with 1% of `steady` delivered.
Writes were limited by one backlog for all volumes, and a node pushed back by not reading connections that volumes share. Resyncs had a second estimate of the disk's speed.

Two things are wanted, and one limit cannot give both. *Fair shares* need a queue that keeps the disk busy. *A short tail* needs a disk that is often idle.

## Where requests wait
| Option | Verdict |
|---|---|
| Queues of requests in the node | They need bounds, timeouts and cancellation, and the bytes have been received and checked before they wait |
| At the head of the gateway's connection | **Chosen.** A connection has one volume and one kind of request, so TCP is the queue and its bound. Requests on different connections could always overtake each other, so C2 and C3 need nothing new |
| In the gateway | It would be exact across leaders, but a node cannot believe a gateway |

Short reads shared the log's connection, and now have their own.

## Fair shares
Each flow has its own window, and deficit round-robin decides between those that wait. Neither is enough alone, which we saw on paper. One window for all is filled by other leaders' entries, which cannot be refused
by volume. With equal windows and no deficit, a request of 32 MiB beside a window of 2 MiB takes 94%. Rounds wait only for owners, because the store serves resyncs last.

**What failed:** a shared window of 20 ms collapsed on a disk that takes 10 ms and has no limit on bandwidth, to 197 reads a second of 748. The store's estimate of latency is zero below 60 ms.
The window now also lasts eight times what the disk takes from idle to its first result, which no queue can raise. That gave 755 of 756.

Giving incoming resyncs a whole window failed too. On a full follower 4.6 MiB of waiting pieces used up the spare room, so the leader kept one write in flight. They get a quarter, as before.

## A short tail
These three were judged on paper.

| Option | Verdict |
|---|---|
| Shrink a volume's window until the log is well | It cannot go below one request for each leader. Its floor must be a constant, and one that restrains 4 KiB writes also holds every database's checkpoint to four pages in flight. A chunk without a majority would use up the window |
| Hold a volume to a third of the depth that it offers | That guarantees a third of its rate, but a third of 1,024 still saturates the disk |
| **Pace it, in units of the disk's time** | Chosen. A request costs its bytes or one operation, whichever is more, at the highest rates that the node has seen. So the floor is a fraction of what this disk can do, with nothing to configure |

A follower cannot pace. It sends each leader a multiple, which that leader applies to its own disk's cost, and steers the multiple by what arrives in all. So a slow follower cannot hold a volume to its own speed.

A tail is decided by the longest thing that an append can land behind, however seldom that comes. So the store also gives the disk long reads in parts, within a window that the same signal steers.

A volume without a log marks all its short writes as urgent. If those counted as a log, it would have the real database slowed. So a log has a budget. A demoted write
keeps a mark on the wire, since its followers would otherwise see the volume back within the budget.

The floor is 45% where a third is wanted. At 36% the neighbour kept 30 to 32% on the disk, because peaks that are seen in company are lower than what it gets alone.

## In virtual time
From `node/tests/scenarios/sharing.rs`.

| Disk and load | Result |
|---|---|
| 100 MiB/s; 64 reads of 1 MiB against 32 of 64 KiB | 60 and 40 MiB/s |
| 20 MiB/s; 1,024 urgent writes of 8 KiB against 128 bulk ones of 12 KiB | 832 and 735 a second |
| 500 MiB/s; a log beside 32 reads of 1 MiB, of another volume or its own | p99 1.02 and 1.05 times the healthy one. The reads keep 64 and 69% |
| The same reads with a follower down, so that each append needs the leader's disk | 1.3 times. The reads keep 60% |
| 300 MiB/s; a log beside writes that share only its followers | 1.2 times. The writes keep 49% |

## On real processes
**These runs only steer.** Each is one round of 2 s on 256 MiB, with four nodes on one virtual disk, under `steady`, and was read back. Healthy tails varied threefold between runs, so the times are given too, in µs.
"Before" is d901690, in rounds of 1 s. "After" is 9991424, which also has the disk workers. Every run after delivered over 99%.

| Beside | Before: healthy, p99, delivered | After: healthy, p99 | Ratio, of 2 | The neighbour kept, of 33% |
|---|---|---|---|---|
| Disk, 1 MiB reads | 5,502, 143,220, 1% | 1,804, 3,182 | 1.8 | **19%** |
| Disk, 1 MiB writes | 2,516, 5,609, 39% | 2,377, 2,221 | 0.9 | **32%** |
| Disk, 4 KiB writes | 990, 3,228, 73% | 2,640, 3,022 | 1.1 | **29%** |
| tmpfs, 1 MiB reads | 277, 1,254, 100% | 794, 645 | 0.8 | 41% |
| tmpfs, 1 MiB writes | 322, 4,121, 90% | 295, 894 | **3.0** | 36% |
| tmpfs, 4 KiB writes | 426, 969, 100% | 319, 1,005 | **3.2** | **30%** |

The first four ratios are flattered by slow healthy runs. Against the usual 1,000 on the disk and 300 on tmpfs, they would be 2.2 to 3.2.

Each part by itself, on tmpfs and without the disk workers. [fair-scheduler.patch](fair-scheduler.patch) has the switches, for a version shortly before 9991424.

| Beside | Variant | Healthy, p99 | The neighbour, MB/s |
|---|---|---|---|
| 4 KiB writes | Demoted, not paced | 241, 954 | 274 |
| | Not demoted, and so not paced either | 1,428, 3,085 | 203 |
| | **Both** | 312, 556; and 406, 1,651 | 132; 104 |
| | Both, released in bursts of 1 ms so that they share sends | 362, 643 | 131 |
| 1 MiB reads | Parts of 128 KiB | 312, 715 | 976 |
| | **Parts of 64 KiB** | 267, 392 | 802 |
| 1 MiB writes | Paced | 305, 2,395 | 662 |

So pacing alone does little for the tail beside long writes. It took the disk workers to bring 2,395 to 894.

**A volume that is alone** lost nothing on tmpfs, in three alternating rounds of 1 s. This was not measured on the disk.

| A second | Without the scheduler | With it |
|---|---|---|
| `pages` | 60,763, 71,765, 64,743 | 61,379, 64,442, 70,831 |
| `large-reads` | 1,655, 1,864, 2,824 | 2,233, 2,110, 2,133 |

**`deep-log` gained nothing clear.** On the disk its p99 was 2,146, 5,865 and 4,424 against 2,540, 6,717 and 5,014 at d901690, and about 900 locally. One more run had 7,832.
Our guess that the reads were its cause was mostly wrong. With plain fio, the log alone had 1,335 to 1,843, and 1,712 to 3,325 beside the reads. On tmpfs it had 370 to 651, and 436 to 700.
The benchmark's 4 ms there came with a store that was still growing and with verified reads, and we did not tell those apart. A log that does not wait for its last write is
[not recognised](urgent-writes.md#what-is-left), so most of its writes are probably bulk. That is the next thing to try.

## The distance left
- Reads on the disk keep too little. The likely cause is that the peak decays while the store's own window makes their queue stand, and that parts of 64 KiB are too short for this disk. With 128 KiB and a floor of 36% they had 469 MB/s, and now 431.
- A peak of requests is seen only in the 50 ms before a neighbour is slowed, and is lower than what it gets alone.
- Paced short writes arrive one by one, and probably cost the loops several times as much each. Their runs fall into two groups, and we do not know why. There is no profile.
- The floor is for each volume, so three greedy ones fill a disk. They then get equal shares, and the log's tail is not protected.
- A slowed volume's page reads share a connection with its page writes, and wait for their pace.
