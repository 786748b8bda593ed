# Where the time goes

The main job is a log append beside page writes. A *busy* volume offers 2,000 appends of 4 KiB a second, one at a time, and 38,000 skewed pages of 16 KiB, 63 at a time.
It is a file in 190 chunks of a 2 TB volume, on `parvol mount`, with TLS. A *quiet* one offers 10 appends and 90 pages a second, through NBD. One volume in 20 is busy.
[The rig](fleet-rig/fleet.py) ran af0d4744, with [marks](fleet-rig/marks.patch) for tracing. Every cluster's data was read back, and none was wrong.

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
Servers were virtual machines of 2 cores, and the busy volume's host had 8. **Their network is a tunnel on their own cores, with a round trip of 1.8 ms,** and their host took up to 62% of a machine's time.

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

### Power cuts under ten busy volumes
One page request in 16 was a read, and was checked. So was every block afterwards, and `volume verify` found the replicas equal. No request failed.

| Cut | The log's longest wait | The pages' |
|---|---:|---:|
| None, with the servers saturated | 0.1 s | 1.4 s |
| One server, whose sockets are reset | 0.1 s | 5.2 s |
| One server, silently, for 10 s | 0.2 s | 8.6 s |
| All thirty, for 5 s | 8.6 s | 12.5 s |
