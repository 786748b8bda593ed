# Where the time goes

The main job is a log append beside page writes. A *busy* volume offers 2,000 appends of 4 KiB a second, one at a time, and 38,000 skewed pages of 16 KiB, 63 at a time.
It is a file in 190 chunks of a 2 TB volume, on `parvol mount`, with TLS. A *quiet* one offers 10 appends and 90 pages a second, through NBD. One volume in 20 is busy.
Where a section names no other commit, [the rig](fleet-rig/fleet.py) ran af0d4744, with [marks](fleet-rig/marks.patch) for tracing. Every cluster's data was read back, and none was wrong.

## The fleet: 450 servers and 300 volumes
**That is three quarters of the full size, because we again could borrow no more than 500 machines.** This section ran 90709c51 with a draft of the fixes for overload, which became 60d78b49. The columns "0.4" are of af0d4744, on other machines of the same kind.
Each server had its full 400 replicas, nearly empty. These are single runs in the waived mode, with three managers on etcd. [The report](fleet-rig/fleet.txt) has every step, and so has [the earlier one](fleet-rig/fleet-of-0.4.txt).
Servers were virtual machines of 2 cores. Each busy volume had a host of 4 cores, and so had each 19 quiet ones and each manager.
**The network is a tunnel on those cores, with a round trip of 1.8 ms (2.3 for 0.4),** and the machines' own hosts took up to 68% of their time. So the offered rates are beyond this hardware, and a difference from 0.4 of less than a third shows nothing.

**All four [goals](separate-machines.md#questions-for-05) are missed.** None of 20.8 million requests failed, every block was read back twice and was right, and `volume verify` found 30 volumes' replicas equal.

| Goal | Measured | 0.4 | What stands in the way |
|---|---|---|---|
| The job within twice the limit, on all machines | 1.7 times on the median volume, and **6.9** on the last. Eleven of 15 met it with their appends, and in the first run none with their pages | 1.7 and 9 | Hosts that get half of their cores' time |
| A quiet p99 no worse than the busy one | 47 ms against 46 in one run, and **1,930** against 36 in the next | 1,200 against 66 | [Hosts of quiet volumes tip over](#quiet-volumes) |
| All attach in 10 s | **58 s** if they are made too, and **36 s** if not | 46 s; not run | [The manager's queue of decisions](#the-managers-queue) |
| All back within 10 s of the servers | Busy ones in 2 s, and the last in **10.3**. Quiet ones in 13 s, and the last in **19** | Up to 7 s; about 50 | [13,000 new connections on a host](#power-cuts-under-the-main-job) |

| | Measured | 0.4 | Limit | How the limit was counted |
|---|---:|---:|---:|---|
| An append to a busy volume: typical; p99, ms | 6.0; 32 | 5.8; 38 | 3.9; 9.1 | Two round trips of 1.83 and a synced write of 0.24, each measured alone. Then the same with the trips' p99 |
| A page | 8.2; 46 | 9.7; 66 | 3.9; 9.1 | The same |
| A page of a quiet volume | 7.7; 47 | 10.0; 1,200 | 3.9; 9.1 | The same |
| 20,000 appends, on the median busy volume | 135 s | 163 s | 78 s | One in each 3.9 ms |
| 380,000 pages beside them | 57 s | 79 s | 24 s | 63 in each 3.9 ms. The host's link would need 11 s, at the 526 MiB/s that it sent alone |

The last two rows are ten seconds of the offered load, at the rates of a run of 15 s. This table and the next two are of the first such run. A second gave the median busy volume 138 and 50 s, and the last 444 and 160.

| Phase, s | Half of the machines | 90% | The last | The last in 0.4 | Why the last was last |
|---|---:|---:|---:|---:|---|
| 450 nodes start and are up | 9.5 | 13.5 | 14.6 | 12.5 | Waiting for the manager |
| 300 volumes are made at once | 13.4 | 13.5 | 30.5 | 8.3 | The same: 210 commands gave up, and were repeated |
| and are attached | 39 | 46 | 58 | 46 | The same, for 48 s. The last four were mounts, which also make a file system |
| Each busy volume writes 396 MiB | 15 | 28 | 30 | 30 | Not traced |
| **The appends** | 135 | 444 | 541 | 870 | A slower machine: the three last lost 49 to 58% of their time to their hosts, and the others 1 to 11% |
| **The pages** | 57 | 177 | 206 | 172 | The same three |
| Each busy volume reads back | 5.6 | 11.0 | 15.0 | 11.9 | Not traced |
| All 300 are detached, by host | 16.8 | 18.4 | 18.7 | | Not traced |
| and attached again | 24 | 31 | 36 | | Waiting for the manager |

| % of the time, on the least busy 90% | Computing | Sending | Disk, or FUSE | Polling | The tunnel and the kernel | Taken by the host | Idle, for the disk | Idle, for messages |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Servers | 9.4 | 2.5 | 1.3 | 13.6 | 35.5 | 5.8 | 5.4 | 26.5 |
| Hosts of busy volumes | 6.7 | 2.4 | 2.7 | 8.4 | 34.2 | 8.7 | 0 | 36.8 |
| Hosts of quiet ones | 8.9 | 2.7 | 0 | 3.5 | 18.7 | 6.4 | 0 | 59.8 |

The first four columns divide parvol's own time by its stack samples, and the rest are the kernel's counters. A server's disk was busy for 30% of the time. The active manager used 0.4 to 0.7 cores.
**Machines mostly waited for the network, or carried it,** as in 0.4. Of an append's 6.0 ms, 3.7 are its two round trips, so only [one round trip](one-round-trip.md) could gain much.

### The manager's queue
The 30 s before a manager's first answer are spent in its own queue. We sampled its threads and counters every few seconds, and profiled its machine.

- **For the first 40 s, nearly every sample had 126 to 128 of its 128 blocking threads at one mutex.** By the code that is the one which a decision holds from its start until it is stored and applied. Meanwhile hosts of quiet volumes were nearly idle, until second 30.
- **It made at most 14 decisions a second,** one after another. That is 21 s for 300 attachments, and as much again to make the volumes. At that rate etcd had 21 to 39 ms of each.
  A decision also takes the cluster's lock several times, behind the other requests. Those were 2,000 to 10,000 a second, against about 1,200 under the main job, and the process used 1.4 cores. No function stood out: deciding was 4% of the machine, and taking in heartbeats 5%.
- **A caller gives up after 3 s and asks again, but its request stays in the queue.** At second 38 the queue was full, and 0.3 decisions a second stored anything. We take the rest for repeats, and did not count them.
- **The last step waits too.** One mount logged "every chunk is fenced, and the attachment waits for a manager to confirm its epoch" at second 32, and went on at 41. So did 274 other gateways, at other times.

**A restart of all nodes fills the same queue, and for longer.** After the power cut the manager first heard half of them 74 s after all were listening, and the last after 96 s. Nodes then lost it again 280 times.
At 65 s `status` said "1 up, 0 down, 449 unknown", and later one call timed out. Chunks served without it. After a clean restart of all, it took about 30 s.

So decisions would have to share a transaction, and a request whose caller has gone would have to be dropped. Neither was tried.
The network's slow first packets are not the cause: just before, 24 of the 30 hosts each opened 13,500 bare connections to the servers in 1.6 to 4.0 s. The other six did not reach every server in 6 s.

A first start of this cluster was given up, since the network had lost the links of one host to about 60 servers, and we replaced that machine. In it 34 `volume create` failed with "no manager could answer", and 248 of the other volumes attached in 40 to 66 s.

### Quiet volumes
The fixes for overload do not keep [a host of 19 gateways](starved-gateways.md) from tipping over. The same load ran twice, 37 s apart:

| | First run | Second |
|---|---:|---:|
| The pages' p99 on the 15 hosts | 35 to 63 ms | 53 to 133 ms on eight, and **1 to 10 s** on seven |
| The longest wait | 0.25 s | 11.9 s |
| Connections opened a second, on all of them | 280 | 4,850 |
| TCP segments sent again, a second | 580 | 27,600 |
| The manager's decisions a second | 0 | 1 to 10 |

The seven lost only 5 to 22% of their time to their hosts. They logged "a node echoes no large message on a new connection", and the worst was 97% busy.
**The trigger is probably the search for [near leaders](near-leaders.md).** Each minute a gateway times a handshake with every node that seems 0.25 ms further than the nearest, which here is nearly all.
Hosts opened 1,560 connections a second just before the second run, with no load. The manager's decisions began then, and up to 56 chunks at a time were changing leaders.
That is a coincidence in time: we did not read those decisions, or run without the search. Nor did we trace why a host stays late.

### Beyond that load
| Load | Busy volumes' pages a second | Their log's p99, ms | Quiet volumes' p99 | The three in 0.4 | What gave way |
|---|---:|---:|---:|---|---|
| Logs alone | | 18 | | 21 | |
| No quiet volumes | 107,200 | 30 | | 91,300; 31 | |
| The main job, twice | 88,600; 107,300 | 32; 29 | 47; 1,930 | 68,900; 38; 1,200 | Seven hosts of quiet volumes, once |
| 256 pages in flight, and ten times the quiet load | 120,800 | 41 | 1,850 | 107,400; 47; 1,280 | All such hosts, which delivered a fifth of it. One page waited 12 s |
| The main job with the nodes in the safe mode | 70,100 | 40 | 790 | | Nine such hosts |

In the last row the gateways were still waived, the nodes had restarted a minute before, and the code lacked b67ebe49, which shortens that mode's wait. The typical append took 9.0 ms, where three round trips and a write are 5.7, and the median volume's 20,000 took 217 s.

### Power cuts under the main job
One page request in 16 was a read, and was checked. A volume is *back* when its waits of over a second have ended, for two seconds at least. Those times are good to half a second.

| Cut, s | Busy volumes: half; 90%; the last | Quiet ones | The last in 0.4 |
|---|---|---|---|
| A rack of 15 servers, for 15 s: the longest wait | 0.6; 0.9; 0.9 | 1.3; 4.1; 7.1 | 1.0; not known |
| All 450, for 8 to 11 s: the longest wait | 12.3; 12.7; 13.6 | 22; 27; 30 | 19; 63, for a cut of about 12 s |
| Back, after the last server listened | 2.3; 4.3; 10.3 | **13; 18; 19** | |

**Hosts of quiet volumes were over 90% busy from the cut until most were back.** While the servers were down, each dialled 7,000 to 9,000 times a second, since a gateway redials every node after 0.2 s at most.
Then each needed 13,000 connections again, at 1,000 to 2,000 a second and a full TLS handshake each, and sent up to 7,000 segments a second again. The servers were 70% busy.
**Half a minute later, 192 quiet volumes on 11 hosts waited again, for up to 24 s.** That was not traced. The manager heard no node then, and our profiler had just run on those hosts, from 7 to 17 s after the servers' return.

A cut keeps direct writes that have ended, so it [would not show a missing sync](separate-machines.md#power-cuts). The load never has two requests for one block in flight.

**Not measured:** 600 servers, writes of 1 MiB, gateways or a power cut in the safe mode, full disks, and the code without the fixes for overload on these machines. So no gain over 0.4 can be credited to them.

## One machine
These phases were not traced again on 0.5. [Its figures](figures-of-0.5.md) are much the same on three nodes, and [the saturated stage on six](kernel-threads.md#which-stage-was-saturated) was the gateway's loop.

The benchmark machine has 32 virtual cores. Each of three nodes had a loop device in memory. Figures are medians of three runs, and times are in µs.

| | Waived mode | Safe mode | Limit | How the limit was counted |
|---|---:|---:|---:|---|
| Ten seconds of the job: 20,000 appends | 19 s | 28 s | 4.1 s | 20,000 times the next limit. The times are from the rates of 4 s |
| and 380,000 pages | 23 s | 26 s | 6 s | The [62,000 a second](slowest-appends.md#what-was-not-kept) of one such disk |
| An append: typical | 902 | 1,388 | 205 | A synced write of 160 and two round trips of 23, each measured alone |
| The mean of the slowest 1% | 1,789 | 2,675 | | |
| p99 | 1,971 | 2,612 | 490 | The same with the write's p99, 446 |
| A page: typical; p99 | 3,775; 6,419 | 4,300; 6,350 | 1,000 | 63 in flight at 62,000 a second |

**The job takes four to five times the limit.** These are the phases of an append, along the copy that made the majority. A column of the first four is the run with the median total.

| Phase | Waived: typical | Slowest 1% | Safe: typical | Slowest 1% | With no pages, typical: waived; safe |
|---|---:|---:|---:|---:|---:|
| Through the loop device and FUSE | 109 | 361 | 106 | 278 | 27; 25 |
| In the gateway | 16 | 18 | 18 | 25 | 10; 10 |
| Until the leader reads it | 62 | 110 | 84 | 153 | 16; 12 |
| **In the leader, until it sends** | 90 | 188 | **421** | **918** | 36; 106 |
| To a follower, until it submits | 90 | 110 | 136 | 196 | 41; 36 |
| **The disk** | **226** | **427** | 264 | 329 | 174; 172 |
| The ack, until the leader answers | 140 | 284 | 182 | 614 | 50; 47 |
| Back through the gateway | 68 | 100 | 69 | 37 | 21; 23 |
| The client wakes | 101 | 189 | 108 | 125 | 57; 56 |

| % of a thread's stack samples, waived (safe) | Computing | Sending and receiving | Disk; FUSE | Waiting for input | Cores |
|---|---:|---:|---:|---:|---:|
| A node's loop | 55 (59) | 6 (14) | 7 (7) | 29 (18) | 1 |
| Its workers | 35 (33) | 15 (15) | 0 | 47 (50) | 1.5 |
| The gateway's loop | 25 (30) | 1 (8) | 19 (16) | 51 (45) | 1 |
| Its workers | 8 (7) | 9 (7) | 0 | 80 (83) | 2.5 (2.8) |

Waiting is polling, with the calls that wake other threads. No thread waited for a core.

**Why the slowest were slow.** No one phase: nearly each takes twice as long, since an append queues behind pages at every hop. The disk and the kernel's queue add most, 450 of 890.
In the safe mode, 70% of the typical append's extra time is in the leader, before it sends.

## Thirty servers
That is a twentieth of the fleet: one busy volume and 19 quiet ones, in the waived mode. These are single runs, and [the report](fleet-rig/thirty.txt) has every step.
The machines were as in the fleet, but a busy volume's host had 8 cores, and a round trip took 1.8 ms.

| | Measured | Limit | How the limit was counted |
|---|---:|---:|---|
| An append: typical; p99, ms | 6.7; 19 | 4.0 | Two round trips of 1.84 and a synced write of 0.31, each measured alone |
| A page: typical; p99 | 10.2; 138 | 4.0 | The same |
| Appends; pages a second | 135; 4,070 | 250; 15,700 | One, and 63, in each 4.0 ms |

| Of the least busy 90% of the servers, % of the time | Computing | Sending | Disk | Polling | The tunnel and the kernel | Taken by the host | Idle |
|---|---:|---:|---:|---:|---:|---:|---:|
| One busy volume | 8.3 | 2.0 | 1.3 | 13.4 | 32.5 | 8.5 | 34.1 |
| Ten, flat out | 15.2 | 4.0 | 1.0 | 1.5 | 45.4 | 19.1 | 13.6 |

| Phase, s | Half of the machines | 90% | The last | Why it was last |
|---|---:|---:|---:|---|
| Nodes start and are up | 3.1 | 3.3 | 3.3 | All waited 2.6 s for etcd and a manager |
| Ten volumes are made and mounted | 5.0 | 6.3 | 7.1 | Not traced |
| Each writes 396 MiB | 16.4 | 22.2 | 22.4 | Not traced |
| Each reads it back | 3.3 | 5.6 | 6.5 | Not traced |

**The tail is a few slow machines.** The host took 50 to 60% of three servers, and the peers called those three slow most often. A volume has chunks on every server, so their pages fill its 63 places.

### From 3 servers to 30
**Throughput grows at 0.55 of linear, and the target is 0.8.** Ten volumes flat out, with 256 pages in flight each, got 53,900 and 52,400 pages a second from ten clusters of three.
They got 28,500 and 30,500 from the same machines as one cluster.
The servers were 85% busy both times. For each page they spent 455 µs in parvol and 920 in the tunnel and the kernel, against 330 and 460 in the small clusters.
So four fifths of the loss is in carrying packets, of which [few share a send](cost-of-peers.md#the-distance-left) among 29 peers. That is where [sets](sets.md) should gain. They were not run here.

### Power cuts under ten busy volumes
One page request in 16 was a read, and was checked. So was every block afterwards, and `volume verify` found the replicas equal. No request failed.

| Cut | The log's longest wait | The pages' |
|---|---:|---:|
| None, with the servers saturated | 0.1 s | 1.4 s |
| One server, whose sockets are reset | 0.1 s | 5.2 s |
| One server, silently, for 10 s | 0.2 s | 8.6 s |
| All thirty, for 5 s | 8.6 s | 12.5 s |
