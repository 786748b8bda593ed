# A server with many disks

## The problem
A node was one process and one disk. A server of eight disks needed eight files, credentials and units, and the shipped unit allowed one.
It should need one of each, and a failed disk should still cost only its own replicas.

## Two designs
- **Own connections:** each disk is a node, and its thread does its own socket calls.
- **Shared connections:** one more thread owns one connection to each other server, and carries whole frames for all the disks' threads.
  It is in the commit "Add a prototype in which a server's disks share its connections". It has no TLS, back-pressure or classes of traffic, so it shares as
  many sends as any such design could. Gateways still call each disk, and pings and reports are still for each disk, which a finished design would merge.

Servers of 8 disks ran on 32 quiet cores, with stores on tmpfs and without TLS. Eight volumes took skewed 16 KiB writes at random intervals for 3 s, and were read back.
They had 200 chunks each on 30 servers, and 24 on three. Polling was off, so that CPU time is work. The designs alternated: medians of three runs, with the range.

| Servers | Writes a second | Design | Sockets of a server, less gateways' | Frames a send | Servers' CPU a write, µs | Median wait, µs |
|---:|---:|---|---:|---:|---:|---:|
| 30 | 4,000 | own | 815 | 1.00 | 1,001 (964 to 1,061) | 663 (615 to 715) |
| | | shared | 84 | 1.08 | 1,357 (1,272 to 1,370) | 969 (889 to 969) |
| 30 | 24,000 | own | | 1.01 | 701 (681 to 739) | 851 (851 to 948) |
| | | shared | | 1.07 | 867 (861 to 875) | 1,313 (1,230 to 1,630) |
| 3 | 4,000 | own | 955 | 1.01 | 618 (602 to 656) | 642 (628 to 700) |
| | | shared | 15 | 1.21 | 723 (708 to 799) | 869 (851 to 1,012) |
| 3 | 60,000 | own | | 1.10 | 298 (297 to 298) | 1,034 (990 to 1,244) |
| | | shared | | 3.31 | 272 (262 to 272) | 1,939 (1,740 to 2,570) |

Sharing takes a tenth of the sockets at 30 servers, for 24 to 36% more CPU and about half as long a wait again. It saves CPU, 9%, only when each pair of servers
carries tens of thousands of frames a second, and then nearly doubles the wait. A write needs five frames from the servers, so pings were only a ninth of the frames at 24,000.

**Wrong guesses.**
- *That eight disks a server multiply connections by 64.* Cells already deal a host's nodes apart: the 240 disks made eight cells of 30, each with one disk of every server.
  A disk keeps 29 peers, and a server's connections grow eightfold. Only a cluster of up to 32 disks is fully meshed.
- *That shared connections would share sends.* Frames share a send only if they wait for each other. A thread that keeps up sends each one at once, and every frame
  pays for two more wake-ups.

**Not measured:** a real network, where a packet costs more than on loopback; TLS; and 30 servers as busy as the three were. The first and the last would favour sharing.

## The choice: a node for each disk
Each disk has its own node id, port, store, thread and connections. No stored format changes, and the simulator and the model check go on covering
the code that ships. The main thread starts and stops the others, and never touches a disk, since even `stat` can hang on one.

## What sharing a process changes
| Problem | Choice | Rejected |
|---|---|---|
| A panic aborted the process. One that a store provokes at each start would keep all eight disks down | Panics unwind. The hook aborts unless the thread is a disk's. No destructor writes to a store, so unwinding equals a crash. The disk is restarted, unless it also crashed in the last minute | Parking the thread in the hook keeps its port and its lock. A child process for each disk isolates best, but is the eight processes again |
| A hung disk never lets its thread end | The thread closes its sockets before it waits for the disk. After 10 s the server goes on without it, and it may not report again | Letting it send its last heartbeat when the disk wakes: that comes from the node's own address, so the manager would take the old disk for a new one |
| Stopping was a message in a bounded queue | It is a flag, and metrics use `try_send` with a deadline | A stuck loop would have blocked the main thread |
| A reload for one disk would reopen another that had failed a sync | The process remembers failed stores, also without `--retired-dir` | |
| An idle disk can be swapped without any write failing | A reload compares the device or inode behind `data` with the open one, on a thread of its own | Comparing only the configuration |
| Two disks of one process are restored together | A pong names its process, and never proves continuity within it. Reports name it too, so placement keeps a chunk's replicas in distinct processes even with `allow_shared_hosts` | The host's name alone: peers on one host do count until a node has met two other hosts |
| A reload could give two disks different hosts | Only the disks and the credential are reloaded | Restarting every disk on a changed key, which makes a reload an outage |
| A certificate names several nodes | The caller says in the TLS preamble which it is, and that is checked once | A set of ids in `Principal`, which is copied for each frame |
| `node format --force` meant "the disk" | With several disks it needs ids | |
| Writes that never end never return their buffers in huge pages, and a process had 15 | Each thread has its own | |

## Four volumes on three servers of four disks
The goal was five times the 26,000 pages a second of d0e0d35. **It is missed: 88,500, or 3.3 times** the best run of d0e0d35 beside it.

Each volume had 24 chunks with 8 MiB written in each, and 64 skewed writes of 16 KiB in flight for 2 s, on tmpfs and 32 quiet cores. All was read back.
The network's worker threads were off unless a row says otherwise. Thousands of pages a second: medians of three runs, with the range.
The first runs on a fresh machine were slow for both versions.

| One disk a server | One volume | Four volumes |
|---|---:|---:|
| d0e0d35 | 25.6 (13.2 to 35.9) | 20.6 (11.4 to 26.5) |
| Before the cheaper bookkeeping | 31.1 (29.8 to 35.4) | 26.3 (21.7 to 26.9) |
| **With it** | 37.0 (22.8 to 37.6) | 21.7 (19.8 to 27.2) |
| and long turns also without a queue at the disk | 34.4 (32.2 to 36.6) | 26.4 (25.4 to 27.7) |
| and those turns of 1 MiB | 35.8 (33.3 to 37.7) | 27.6 (25.3 to 29.2) |

| Four disks a server | Four volumes | |
|---|---:|---|
| A thread for each disk | 75.9 (69.8 to 78.1) | kept |
| **Cheaper bookkeeping** | **88.5 (80.9 to 94.9)** | kept |
| and up to four worker threads a disk | 88.3 (86.6 to 89.0) | no gain here |
| Long turns also without a queue at the disk | 94.6 (92.9 to 104.5) | not kept: within the range above, and its cost to a log was not measured |
| and long turns in the gateways | 93.7 (91.5 to 98.1) | no gain |
| and mimalloc | 89.5 (83.4 to 89.9) | no gain |
| and 256 writes in flight for each volume | 95.6 (90.5 to 95.9) | so the depth is not the limit |

The bookkeeping is three changes, which were timed only together. Their shares of a node's profile were:

| Was | Share | Is |
|---|---:|---|
| A page that is both held and applied has two references, and each of its blocks had an entry in a tree | 8.7% | Counts above one are bit-sliced, 64 blocks to an entry |
| A binary search of a leaf's extents | 2.4% | The place is guessed from the start first |
| Each message's sender was checked against a walk of the unapplied entries, for changes of members | 2.2% | The log counts such entries, and nearly always has none |

**Why four volumes get less than one is explained only in part, and is not fixed.** With one disk, a single volume already saturates each node's one thread, so more
can add nothing. They also make a page cost about 110 µs on the three nodes instead of 80. No function accounts for that. Functions that only walk a group's
state grow most, which suggests that 96 groups fall out of the processor's cache where 24 do not, but that was not counted. The wrong guess was that short turns caused it:
with turns of 1 MiB the gap stays.

What is left, in that profile, which was taken on a crowded machine: sending 15%, receiving 11%, copying to tmpfs 6%, two checksums 7%, and `Replica::advance` 23%. That runs every
component of a group for what is usually one entry. Five times needs a third less for each page, and gateways near their own limit of about 36,000.
