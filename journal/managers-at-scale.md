# The managers at ten times the fleet

**The problem.** The next target is 4,800 disks and 800,000 chunks. One machine holds a few hundred real nodes, so nothing showed
what the control plane would do there. This page is about the manager's state and planning.

## How it is measured
`testing/fleet` runs real managers on real etcd with TLS, under simulated nodes and gateways.

| Option | |
|---|---|
| An asynchronous client of its own, as a first prototype had | Three threads are enough, but it had no TLS, checksums or search for the active manager |
| The shipping client, with a real process's threads | 21,600 threads. Each takes about four memory maps, and Linux allows a process 65,530 |
| **The shipping client, with a thread for each long poll and shared threads for reports** | 9,900 threads and the real 17,600 connections |

The price: one thread sends a server's eight heartbeats in turn, so a stalled manager shows fewer timeouts than real nodes would have.
Disks ask for no orders while the volumes are made, or
each of 4,000 volumes would wake 600 of them twice.

## Where it began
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
Each owner's query walked its volume, once a second. `status`, the lists and `/metrics` walked all chunks, balancing did so four times after every change,
and repair found every need anew for each transaction of 127.

## Finding the chunks that need attention
| Option | |
|---|---|
| Serve the views from a snapshot, off the lock | Not built. Owners' queries and planning would still walk, and health would be seconds old (C18) |
| Count each fault as things change | Not built. A fault depends on the time, on gateways and on whom the peers reach, so the health logic would exist twice |
| Index the chunks, and index a node's anew when its report expires | Not built. A manager that stalls for 3.5 s would see all reports expire, redo 2.4 million entries twice, and so stall again |
| **Index the chunks as if no report ever expired** | A reader adds the chunks of absent or full nodes. What it finds goes through the same health logic as before |

`Cluster::check_invariants` compares the index with an assessment of every chunk. The manager's tests call it after each step, and the simulator in each round.
Five faults were put into the index's upkeep to try that. Four were caught, and the fifth got a test of its own.

## Planning
A `Planner` takes up to eight cells in a round, the longest unvisited first, and only those with news or trouble. A decision looks at a node only when it comes to it.
A new volume finds each chunk's cell from a heap, where it had passed over all nodes three times for each chunk.

Three things are decided differently. The most endangered chunks go first within a cell, and not in the whole cluster; cells share no senders.
The cluster's mean fill leaves out the copies under way. And a new manager waits for as long as nodes keep reporting for the first time, and not just 2 s.

## What each change gained
At 800,000 chunks, in one thread without I/O, with the fleet's `World` calling a `Cluster` directly. Release builds, single runs, with a load of 45 to 130 on 32 cores.

| | The index and the planner | Leaders' reports in a hash table | Loading cell by cell |
|---|---:|---:|---:|
| `status`; a heartbeat with no news | 5 to 16 ms; 3 µs | | |
| Placing a volume of 2 TB | 4 ms | | |
| Planning a rack's repair, in 1,460 rounds | 4.0 s | 2.8 s | |
| The longest of those rounds | 20 ms | 17 ms | |
| `status` with a rack down | 0.44 s | 0.25 s | |
| The forecast during its repair | 0.38 s | 0.18 s, with sizes from the volume's usage | |
| Taking in 2.4 million replicas' reports | 10.3 s | 6.2 s | |
| Loading the records | 5.5 s | 5.0 s | 1.2 s |

The records take about 350 MiB, and the reports 480 MiB when they arrive whole. A replica's report had taken 264 bytes with its key, and a follower's now takes 88.

All of this is bound by cache misses. Assessing a chunk follows about seven pointers, which takes 3 µs when nothing is cached.
[Not assessing a chunk for a follower's first report](managers-at-scale-skip-followers.patch) gave 6.6 s against 6.9, which is within the noise, so it was left out.
Keeping the reports beside the chunk's record would make those reads sequential. That was not tried.

## What still follows the cluster's size
- While any node is absent or full, a view scans the index, at 40 bytes a chunk. That takes about 15 ms for the cluster, and 3 to 18 µs for an owner's query.
- `status` and the monitor pass over the nodes and volumes, which takes 15 to 25 ms a second. A round of planning passes over the volumes, and over the nodes if they are more than 60% full.
- In a cluster of only two racks every chunk is misplaced, and each choice of a node looks at all of them.
- If no node reports, `status` assesses every chunk, in 0.4 to 0.9 s.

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
