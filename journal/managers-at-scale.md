# Measuring the managers at ten times the fleet

**The problem.** The next target is 4,800 disks and 800,000 chunks. One machine holds a few hundred real nodes, so nothing showed
what the control plane would do there.

**The choice.** `testing/fleet` runs real managers on real etcd with TLS, under simulated nodes and gateways.

| Option | |
|---|---|
| An asynchronous client of its own, as a first prototype had | Three threads are enough, but it had no TLS, checksums or search for the active manager |
| The shipping client, with a real process's threads | 21,600 threads. Each takes about four memory maps, and Linux allows a process 65,530 |
| **The shipping client, with a thread for each long poll and shared threads for reports** | 9,900 threads and the real 17,600 connections |

The price: one thread sends a server's eight heartbeats in turn, so a stalled manager shows fewer timeouts than real nodes would have.
Reports carry empty histograms, so `/metrics` is smaller than a real one. Disks ask for no orders while the volumes are made, or
each of 4,000 volumes would wake 600 of them twice.

## The figures
Release build of eeb8dfa, one run each, with a load of 30 to 70 on 32 cores. In seconds, with the longest heartbeat meanwhile in brackets.

| Servers of 8 disks | 60 | 120 |
|---|---:|---:|
| Create and attach every volume | 8.5 (0.24) | 25 (0.42) |
| Make every replica | 9.7 (20 timed out) | 34 (461 timed out) |
| `status` | 0.20 (0.20) | 0.32 (0.56) |
| `volume list` | 0.27 (0.31) | 0.64 (0.97) |
| `node list` | 0.28 (0.48) | 0.58 (1.0) |
| `/metrics?relay=false` | 0.41 (0.68) | 1.3 (2.5) |
| Repair a disk | 4.7 (0.50) | 13 (1.2) |
| Repair a server | 19 (0.68) | 25 (1.8) |
| Repair a rack | 38 (0.82) | the run was stopped at 170 s |
| A standby knows the health | 9.8 | |
| Idle, % of a core | 61 | 88 |

A second run of 60 servers, of a later debug build under `nice`, was worse: `status` 0.45, the repairs 6.5, 27 and 53, and the standby 15.
The sizes of etcd's database are from that one: 9.8 MiB when full, 12.0 after 4,500 replicas had moved, and 15.9 after 8,000 more.

At 120 servers, looking up a replica's report (`word_of`) was 36% of the idle manager's time, and 27 to 28% during repairs. No other function had over 8%.
No call graph was taken, so the causes below come from reading. **None of the remedies has been built.**

| Cause | Remedy |
|---|---|
| Each owner's query, once a second, walks its volume for leaderless chunks. `status`, the lists and `/metrics` walk all chunks | Note which chunks are sound when a record or a report changes, and assess only the others and those of absent or full nodes |
| Balancing walks all chunks four times after every change | Index the misplaced chunks, and count chunks and leaders by node |
| Repair finds every need anew for each transaction of 127 | Plan cell by cell, until the transaction is full |
| Each finished move, and each gateway's report, visits every node | Index the nodes with unknown replicas, and all by when they were last heard |
| Each heartbeat walks every unconfirmed volume | Only those whose chunk 0 is on that node |
| Each move sends its volume's whole layout | Send differences. Delaying them is not safe for latency, since the new member may inherit the lead |
| 4,800 heartbeats, 4,000 reports, 4,000 queries and 1,760 long polls a second are over half a core by themselves | Merge a gateway's report with its query, and the heartbeats and polls of a server's disks |
| A standby takes in 2.4 million replicas' reports, after 17,600 handshakes | Let nodes keep their cursor across managers |

## Placement
`--placement` gives the chances in [scale.md](../docs/scale.md#simultaneous-failures). In both orders of starting, every disk had exactly 29 peers.
Started across the racks, a server has 29 peers too, since the same thirty servers meet in eight cells. Started rack by rack it has 35 to 206,
and two servers' deaths stall a chunk 8.0% of the time instead of 4.8%. Enrolment could prefer cells that share servers with those
of the disk's siblings. That would also put a server's whole rebuild on 29 others. It was not tried.

## Wrong guesses
- The prototype's idle manager took 18% of a core at 80,000 chunks. It had neither TLS nor owners' sessions, and with them the figure is 61%.
- Small numbers seemed good enough for disk and trust ids. Real ones are random, take nine or ten bytes each, and are half of a chunk's record.
- A scan reads 2,000 keys at a time whatever their size, so it seemed likely to pass its 3 s. One member on loopback, without TLS, sent 25 MiB in 0.3 to 0.7 s,
  and 102 MiB, which is the target in volumes of 64 TiB, in 0.4 to 0.9 s. A slow network or three times the target would still break it.
