# Figures of large clusters

These runs were of earlier versions. [Scale](../docs/scale.md) has the method and the targets.
The first two tables were recorded at 79b632e, before the present store, the handling of full disks and the metadata's checks.

## With stores in memory
Nothing is durable here, so this is what the software costs when disks are not the limit. Every target is met.

![The table's figures against the number of nodes, with the targets dashed](scale.svg)

| Nodes | 3 | 30 | 150 | 600 | Target |
|---|---:|---:|---:|---:|---:|
| Chunks | 400 | 4000 | 20000 | 80000 |  |
| Writes a second | 51 | 505 | 2524 | 10109 |  |
| Node killed, ms | 8 | 10 | 21 | 44 | 1000 |
| Node paused, ms | 417 | 406 | 422 | 419 | 1000 |
| Rack lost, ms | 537 | 423 | 583 | 2063 | 3000 |
| Create and attach, ms | 51 | 118 | 136 | 615 | 1000 |
| Cold start, s | 0.09 | 1.1 | 4.4 | 14.5 | 60 |
| Status, ms | 6 | 9 | 38 | 138 | 1000 |
| Idle node, % of a core | 0.10 | 0.20 | 0.20 | 0.30 | 1 |
| Idle node, MiB | 15.2 | 14.9 | 14.5 | 14.4 | 32 |
| Most replicas, % over the mean | 0 | 0 | 0 | 0.25 | 15 |
| Most leaders, % over the mean | 0.50 | 0.50 | 0.50 | 0.50 | 15 |
| Most replicas after repair, % |  | 0.05 | 0.05 | 0.29 | 15 |
| Most leaders after repair, % |  | 2.2 | 5.8 | 4.4 | 15 |
| Rack rebuilt, s |  | 0.59 | 1.8 | 29.4 |  |
| Nodes' CPU a write, µs | 923 | 777 | 790 | 837 | 1.5x |
| Gateway's CPU a write, µs | 157 | 890 | 908 | 560 |  |
| Idle managers, % of a core | 1.1 | 2.0 | 4.8 | 13.9 |  |
| Active manager, MiB | 13.3 | 21.7 | 55.2 | 180 |  |
| Needless elections | 0 | 2 | 39 | 587 |  |
| Requests judged | 4975 | 44155 | 233234 | 1426632 |  |

One run of each size on 32 virtual cores, without TLS, the three smaller at the same time. Other work was running too.
`parvol-faults curves journal/figures-of-scale.md` draws the picture from this table.

- A killed or paused node, create and status are each the worst of three. The idle figures are the worst node's.
- A failure lasts from just before the signal until every chunk that the nodes led has acknowledged a later write to its
  client. A rack is a thirtieth of the nodes, and is paused, which is slower to notice than a death.
- A cold start follows a power cut of nodes, managers and etcd, and lasts until every chunk has answered a read.
- The nodes' CPU for a write includes what they use when idle. It is high because the load is so thin that nothing is
  batched. A gateway polls when it is busy, which the lone one of the smallest size is not. With gateways counted, 600
  nodes cost 1.3 times what 3 do.

## With all stores on one disk
The same on an otherwise quiet machine with one virtual disk. **At 600 nodes the targets for waiting are missed.**

| | 3 | 30 | 150 | 600 |
|---|---:|---:|---:|---:|
| Writes a second, of those offered | all | all | all | 9,673 of 10,100 |
| A node killed, ms | 700 | 161 | 172 | 1,875 |
| A node paused, ms | 427 | 419 | 683 | 2,131 |
| A rack lost, ms | 423 | 562 | 707 | 2,814 |
| Creating and attaching, ms | 80 | 224 | 371 | 1,674 |
| A cold start, s | 2.1 | 2.3 | 5.1 | 37.3 |
| `status`, ms | 8 | 12 | 28 | 143 |
| The nodes' CPU for a write, µs | 1,552 | 1,348 | 1,337 | 1,261 |

In a profile of an earlier run half of the cores were idle, and the same run in memory is fast, so the limit is the disk that
600 nodes share. The last column is from a later build than the others. That run took six minutes, rebuilt the rack in 25 s, and
all of its 3.0 million requests passed the checker.

## The bottleneck at each size
| Nodes | |
|---|---|
| 3 | No resource. A pause costs the 400 ms that it takes to notice. |
| 30 | The same. Flat out it is the cost of each packet: a node now has 29 peers, and few messages share a send. |
| 150 | Nothing new in a node, whose peers and replicas have stopped growing. What touches every chunk grows in step. |
| 600 | The one machine: its disk, or else its cores when 2,700 groups elect at once. Rebuilding a rack's 8,000 empty replicas took 16 times as long as 2,000 did, probably in the manager's planning, which was not profiled. |

## The managers
| Chunks | 80,000 | 160,000 | Target, at 800,000 |
|---|---:|---:|---:|
| `status`, s | 0.20 | 0.32 | 0.1 |
| `/metrics`, s | 0.50 | 1.3 | 0.5 |
| Heartbeats that time out meanwhile | 0 | 0 | 0 |
| Create and attach 2 TB, s | 0.49 | 0.77 | 0.5 |
| Repair of a disk, s | 4.7 | 13 | 5 |
| Of a server, s | 19 | 25 | |
| Of a rack, s | 38 | stopped unfinished | 60 |
| A standby knows the health, s | 9.8 | not run | 15 |
| Idle manager, % of a core | 61 | 88 | 50 |
| Its memory, MiB | 264 | 483 | 2,048 |

One run of each at eeb8dfa, on a machine with about twice as much other work as cores, so the times overstate. A command's figure is the worst of three,
and a repair counts from `node remove`. The simulation has not been compared with real nodes.

## Servers with several disks
With 20 replicas on each disk, such a server had about 815 sockets besides those of gateways, and took 26 MiB ([journal](many-disks.md)).

On tmpfs and 32 cores, three servers of four disks took 88,500 skewed 16 KiB writes a second from four volumes (81,000 to 95,000 in three runs). With one disk each they took 20,000 to 27,000.

## Separate machines
Thirty storage machines of 2 cores in five racks, three for managers and etcd, and ten with thirty attached volumes, all with
TLS, as in [deploy.md](../docs/deploy.md). For 150 s the clients sent 12,000 reads, writes and trims a second.

| Fault | What the clients saw |
|---|---|
| A machine lost power for 10 s | No second under 11,400 requests |
| A rack of six, with the active manager and a member of etcd, was cut off for 12 s | No second under 11,200 |
| Every machine but the clients' lost power | A stall. The full rate was back about 5 s after the nodes were, with managers and etcd still down |
| A machine was destroyed | No second under 11,800. Its 600 replicas were rebuilt within 53 s, 30 of them `repair_wait` |

No request failed. The thirty histories passed, with 1,695,726 requests, 146,699 of them writes across a border, and
`volume verify` found every volume's replicas equal. This was one run, before the changes that the next table led to.

| Machines | 16 KiB writes a second | Of linear |
|---|---:|---:|
| 3 | 7,399 | 1 |
| 10 | 18,444 | 0.75 |
| 30 | 36,259, then 40,274 after two changes | 0.49, then 0.54 |

**The target of 0.8 is missed.** These machines' network ran through a tunnel on their own cores, and their speeds differed.
The [journal](separate-machines.md) has the profile and what was tried.

### How those machines were deployed
The steps of [deploy.md](../docs/deploy.md) were followed on 43 virtual machines: 3 for control, 30 for storage in five racks, and 10 that held three
volumes each. But:

- **Those machines had no package and no running systemd.** The package, all four units and the udev rule are [tested in one guest](../docs/internals/testing.md#installing-and-deploying), with the metadata in a file. Each unit's command was run by hand, the nodes' and managers' as the `parvol` user. etcd's
  program was copied in and given the same variables, as root.
- The nodes used directories. Block devices have been tested only as loop devices and a virtual disk, and the line for `fstab` not at all. Each server had one disk.
- Paths differed, `capacity` was `"6G"`, and `repair_wait` was `"30s"`. Clients' credentials named their volumes as `CLUSTER/ID`.
- No machine really rebooted. A power cut killed its processes and dropped its unsynced writes.
