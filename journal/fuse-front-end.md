# FUSE inside the gateway

## Problem

PostgreSQL on `parvol mount` made 0.26 of its local rate, and its commits' p99 was 8 times the local one. A local file behind the same
path did little better, so the path was to blame: nbdfuse carried ten requests at a time, each crossed two more sleeping threads, and
every commit ended with a flush that did nothing.

## A library, or our own protocol

| | `fuser` 0.21 | Our own |
|---|---|---|
| Takes over a live descriptor | No. `Session::from_fd` waits for `FUSE_INIT`, and fails on any other request | Yes: the session has no state |
| Runs in the gateway's loop | No. `run` and `spawn` block in `read` on threads of their own, and the parser is private. Each request would wake a thread and cross to ours | Yes |
| Reads into memory that we choose | No, so a killed process takes its requests with it on kernels before 6.9 | Yes |

That is from its source. We did not time it, since the first row rules it out. One file needs eight opcodes, and `abi.rs` and `session.rs` are 270 lines.

## The write-through setting outlives a mount

[We had refused](mounting-a-volume.md) to declare the loop device write-through, because its next user would lose its flushes. Now the shell that holds
the device undoes the setting, and only then detaches it. So the device no longer frees itself at its last close. If the mount and that shell are both killed,
the device stays attached and nobody is given it. The next mount frees it, knowing it by its file's inode number and by the lock that the shell no longer holds.

## What the kernel's queues do not allow

- A loop device has 128 tags unless its module was loaded with more, although the front end takes 512 requests.
- The loop driver's worker calls `fallocate` for a trim and waits, holding the inode's lock. A trim of a stalled chunk therefore holds up other requests.
  We cannot answer it early: the driver sends the same call for write-zeroes, which must be durable.

## What it gained, and how far is left

Measured at eb3aea2, with a patch that timed each request inside the gateway, on 32 virtual cores with three new stores on the local disk. Each variant had two or three alternating
runs of 4 or 5 s, with the databases set up as in `make bench-databases`. The data was not checked in these runs. **They only steer:** the machine's host was busy, and the local
rate of pgbench moved from 3,500 to 5,000 between two series. "Before" is from another machine of the same kind.

| To the local disk | Before | Now | Goal |
|---|---|---|---|
| pgbench, 16 clients | 0.26 | 0.55 | 0.75, missed |
| Its commit p99 | 8.4 | 2.4 | 1.5, missed |
| pgbench, 1 client beside one that only commits | 0.46, alone | 0.72 and 0.95, with a commit p99 of 4 times | 0.7, too noisy to claim |
| sysbench, 16 clients | 0.41 | 0.55 | 0.75, missed |
| `steady` on files: the log's p99; pages delivered | 21; 6% | 2.3; 63% | 1.5; 98%, missed |
| An idle mount with its gateway, of a core | | 0.3 to 0.4% | 1%, met |

### Each setting by itself

| | pgbench, 16 clients, a second | sysbench | `steady`: log p50 / p99, µs; log delivered |
|---|---|---|---|
| local disk | 3,586, 3,438 | 2,982, 3,720 | 387 / 1,286; 100% |
| **as shipped** | 1,907, 1,931 | 1,545, 2,130 | 938 / 2,900; 90% |
| a write-back device | 1,397, 1,713 | 1,856, 2,159 | 1,335 / 3,785; 66% |
| no write-back throttling (`wbt_lat_usec=0`) | 1,497, 1,756 | 2,047, 2,194 | |
| `mq-deadline` | | | 848 / 2,572; 100% |
| `nomerges=2` | | | 831 / 1,925; 100% |
| busy loops poll for 3 ms, not 0.5 | 1,775, 2,057 | 2,004, 2,086 | |
| all loops poll for 3 ms after every event | 2,229, 2,203 | | |
| the stores in memory, which is not durable | 2,667, 2,393 | | |

A second series had no row as shipped. The local disk made 5,576 and 4,526, with a commit p99 of 2.8 and 3.7 ms. All but the last row had no throttling.

| | pgbench | Commit p99, ms |
|---|---|---|
| requests of 64 KiB | 3,247, 2,864 | 7.2, 6.5 |
| `mq-deadline` with 1,024 requests | 3,160, 3,025 | 8.9, 5.6 |
| a depth of 32 | 3,195, 3,148 | 5.6, 5.8 |
| `kyber` | 3,530, 3,104 | 7.1, 8.8 |
| `rq_affinity=2` | 3,141, 3,132 | 8.2, 9.2 |

Only write-through is clearly worth having: about a fifth of pgbench's rate, although the flushes that it saves never left the kernel. `nomerges` may help the tail, but was not tried with the
databases, whose page writes it would cut up. Polling after every event gained 15%, and would keep idle nodes busy. The dirty limit was not varied.

### The profile and the roofline

| Inside the gateway | A second | Mean size, KiB | Urgent | p50 / p99, µs |
|---|---|---|---|---|
| PostgreSQL's log, second series | 710 | 47 | 100% | 914 / 2,182 |
| its other writes | 1,794 | 9 | 2% | 4,137 / 9,192 |
| MariaDB's log | 413 | 19 | 100% | 1,155 / 4,541 |
| its other writes | 2,924 | 28 | 1% | 5,321 / 14,715 |
| `steady`'s log | 904 | 4 | 100% | 743 / 2,400 |
| its pages | 7,642 | 16 | 0% | 2,779 / 116,816 |

- **The log is recognised through the file system,** and it does not queue in the block layer. Of the 938 µs that fio saw, 743 were behind the gateway's front end, and 195 were ext4, the loop device, FUSE and two wake-ups.
- **The disk's limit.** It synced 56 KiB in 202 µs (p99 359), and in 412 (816) with three writers. PostgreSQL writes its log one batch at a time, and such a batch takes 914 µs here. So about 500 µs a commit are
  the replicated write's own, in loops that probably sleep between commits: at 700 commits a second they are near the rate at which they begin to poll.
- **Even with no disk,** pgbench reached only 0.72. So 0.75 on a shared disk needs a faster replicated write. No setting of the device that we tried gives it.
- **`steady`'s pages stall for 100 ms** behind the gateway, which is why they are not delivered. We suspect that the new stores were growing their files, and have not shown it.

[database-speed.md](database-speed.md) goes on from here. It found that the stalls came from this front end, and that throttling does hold up the log.

### Wrong guesses

- That write-back throttling holds up a buffered log. Turning it off changed nothing beyond the noise.
- That one kernel's loop driver is like another's. Linux 6.1 takes the file's size from the inode without asking for it, so its device was empty. Only the test in the guest showed that.
