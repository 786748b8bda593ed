# Where the time goes

The main job is a log append beside page writes. A *busy* volume offers 2,000 appends of 4 KiB a second, one at a time, and 38,000 skewed pages of 16 KiB, 63 at a time.
It is a file in 190 chunks of a 2 TB volume, on `parvol mount`, with TLS. A *quiet* one offers 10 appends and 90 pages a second, through NBD. One volume in 20 is busy.
[The rig](fleet-rig/fleet.py) ran af0d4744, with [marks](fleet-rig/marks.patch) for tracing. Every cluster's data was read back, and none was wrong.

## The fleet: 450 servers and 300 volumes
**That is three quarters of the full size, because we could borrow no more than 500 machines.** Each server had its full 400 replicas, nearly empty. These are single runs in the waived mode, with three managers on etcd. [The report](fleet-rig/fleet.txt) has every step.
Servers were virtual machines of 2 cores. Each busy volume had a host of 4 cores, and so had each 19 quiet ones.
**The network is a tunnel on those cores, with a round trip of 2.3 ms,** and the machines' own hosts took up to 69% of their time. So the offered rates are beyond this hardware.

| | Measured | Limit | How the limit was counted |
|---|---:|---:|---|
| An append to a busy volume: typical; p99, ms | 5.8; 38 | 4.9; 12 | Two round trips of 2.30 and a synced write of 0.27, each measured alone. Then the same with the trips' p99 |
| A page | 9.7; 66 | 4.9; 12 | The same |
| A page of a quiet volume | 10.0; **1,200** | 4.9; 12 | The same |
| 20,000 appends, on the median busy volume | 163 s | 97 s | One in each 4.9 ms |
| 380,000 pages beside them | 79 s | 29 s | 63 in each 4.9 ms. The host's link would need 12 s, at the 482 MiB/s that it sent alone |

The last two rows are ten seconds of the offered load, at the rates of a run of 15 s. **The job takes 1.7 times the limit on the median volume, and 9 times on the last.**

| Phase, s | Half of the machines | 90% | The last | Why the last was last |
|---|---:|---:|---:|---|
| 450 nodes start and are up | 10.0 | 12.3 | 12.5 | Waiting for others: calls to the manager timed out |
| 300 volumes are made at once | 7.4 | 8.1 | 8.3 | No tail |
| and are attached | 38 | 41 | 46 | Waiting for others: in the logs that we read, the manager's first answer came after about 30 s |
| Each busy volume writes 396 MiB | 17 | 26 | 30 | Not found |
| **The appends** | 163 | 385 | 870 | A slower machine: the four last lost 34 to 49% of their time to their hosts, and the median one 7% |
| **The pages** | 79 | 128 | 172 | The same four |
| Each busy volume reads back | 5.0 | 9.3 | 11.9 | The slowest of those four |

| % of the time, on the least busy 90% | Computing | Sending | Disk, or FUSE | Polling | The tunnel and the kernel | Taken by the host | Idle, for the disk | Idle, for messages |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Servers | 9.2 | 2.3 | 1.3 | 12.0 | 33.0 | 10.1 | 5.9 | 26.0 |
| Hosts of busy volumes | 5.6 | 2.2 | 2.4 | 8.2 | 32.6 | 13.5 | 0 | 35.4 |
| Hosts of quiet ones | 11.1 | 3.6 | 0 | 3.7 | 21.5 | 10.2 | 0 | 49.9 |

The first four columns divide parvol's own time by its stack samples, and the rest are the kernel's counters. A server's disk was busy for a third of the time. The active manager used 1.7 cores.

**Machines mostly waited for the network, or carried it.** parvol's work is an eighth of a server. Of an append's 5.8 ms, 4.6 are its two round trips, so only [one round trip](one-round-trip.md) could gain much.
The worst figure is the quiet volumes' p99. Eleven of their hosts had 62 to 113 ms, and four had 2 to 5 s: [their gateways kept themselves late](starved-gateways.md).

### Beyond that load
| Load | Busy volumes' pages a second | Their log's p99, ms | Quiet volumes' p99 | What gave way |
|---|---:|---:|---:|---|
| Logs alone | | 21 | | |
| No quiet volumes | 91,300 | 31 | | |
| The main job | 68,900 | 38 | 1,200 | Four hosts of quiet volumes |
| 256 pages in flight, and ten times the quiet load | 107,400 | 47 | 1,280 | All such hosts, which delivered a fifth of it. One page waited 11 s |
| Writes of 1 MiB, 32 in flight | 5,420 | 64 | 710 | The busy hosts' links |

### Power cuts under the main job
One page request in 16 was a read, and was checked. So was every block afterwards, and `volume verify` found 30 volumes' replicas equal. None of 12.8 million requests failed.

| Cut | The longest wait on a busy volume | On a host of quiet ones |
|---|---|---|
| A rack of 15 servers, for 15 s | 0.5 s for an append, and 1.0 s for a page | Lost among their usual waits |
| All 450, for about 12 s | 14.5 to 19.1 s | **19 to 63 s** |

A cut keeps direct writes that have ended, so it [would not show a missing sync](separate-machines.md#power-cuts). The load never has two requests for one block in flight.

### Hard cases that remain
1. **Attaching 300 volumes at once takes 40 s,** where 29 took 3 to 7. We did not profile the manager. This network also delays the first packets between two machines, by seconds if many start at once.
2. **A gateway holds about 700 connections,** and opens each with a full TLS handshake when it first needs it. After a cut of all servers, 19 gateways on one host need 13,000 at once.
3. **A saturated cluster with slow machines stalls single chunks for seconds,** as [below](#power-cuts-under-ten-busy-volumes). Thirty nodes handed their chunks over 45 times in under four minutes, and three of them did so again and again. The stalls were not traced.

## One machine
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
