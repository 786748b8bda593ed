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
| 300 MiB/s; a log beside writes that share only its followers | 1.2 times. The writes keep 49% |
