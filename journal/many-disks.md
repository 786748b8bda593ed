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
