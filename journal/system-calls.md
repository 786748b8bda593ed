# Sockets under epoll, disks under io_uring

The set-up is that of [polling.md](polling.md), on the same quiet machine unless it says otherwise.
Commit 8802f14 has the losers.

## Sockets

Two threads bounce messages over loopback. Microseconds per round trip, median (range) of 9 runs:

| | epoll, then `recv` and `sendmsg` | io_uring receive and send | io_uring multishot receive |
|---|---|---|---|
| 4 KiB, polling | 22.9 (16.2-27.6) | 22.7 (15.8-27.2) | 19.0 (16.7-26.7) |
| 4 KiB, sleeping | 101 (86-120) | 100 (93-123) | 102 (93-114) |
| 16 KiB on 8 connections, polling | 16.2 (13.8-18.5) | 15.9 (12.9-17.4) | 14.6 (13.8-18.8) |

No difference stands out from the ranges. In a profile of a saturated leader the time went to the kernel's
copying and page zeroing, which all three do alike. So the rest decided, for epoll:

- A ring keeps its files open until the kernel has torn it down, which was 11 to 39 ms after SIGKILL with
  writes in flight. A socket held so would hide a node's death from its peers, and keep its port.
- A receive that waits in a ring needs a buffer for each idle connection, or a pool of small ones that long
  messages must be copied out of.
- A gateway needs no io_uring, which containers often forbid.

For the disk that late release is what we want. The lock is on the descriptor that does the I/O, so a
restarted node cannot have the file while a write of its predecessor is in flight. In five kills, the device
had a write in flight when the process had been reaped and none when the lock was granted.

## Making a write durable

The log's p50 / p99 in µs, medians of 3 runs:

| | commit | steady | pages, writes/s |
|---|---|---|---|
| **io_uring, `RWF_DSYNC`** | 387 / 578 | 700 / 1,548 | 32,600 |
| Linux AIO, `RWF_DSYNC` | 383 / 586 | 692 / 1,417 | 32,900 |
| io_uring write, then one `fdatasync` in the ring for all that have finished | 440 / 659 | 741 / 1,483 | 31,900 |
| The same with a blocking `fdatasync` | 424 / 676 | 1,057 / 2,441 | 24,800 |
| The C relay: AIO, one shared file, separate processes for log and pages | 367 / 537 | 635 / 1,286 | 40,200 |

The first two are level. AIO can block its caller, on a growing file or a hung device, and a node must go on
answering its peers then; so io_uring. The gap to the C relay in `pages` is not the interface, and is not
explained: on another machine the two were level, at 36,600 and 36,300.

The guess was that io_uring would hand every synced write to a worker thread. Over written blocks it started
none. That ext4 had no journal; with one, updating the file's time may send some writes to a worker, which was
not measured. On tmpfs the loop copies small transfers itself, to avoid such a hand-over.

## Lost packets

Linux 6.15 lets a socket lower its least retransmission timeout from 200 ms to two ticks, here 8 ms. With
`commit`, packets dropped at ingress by nftables, an MTU of 1500 and no offloads; p99 / p99.9 in ms, medians
of 3 runs on a machine that had some other work:

| Loss | 200 ms | **two ticks** |
|---|---|---|
| 0.1% | 0.71 / 209 | 0.61 / 18 |
| 1% | 213 / 600, 95 appends/s | 20 / 47, 816 appends/s |

Every socket asks for it, and older kernels keep their default. A lost last packet still costs 16 to 20 ms,
so a tail under 10 ms needs the request sent again on another connection.
