# The floor, and the order of a benchmark run

## The problem

On one machine three replicas share one disk, so a ratio to the local disk mixes the cost of three copies with the cost
of parvol. Earlier entries separate the two with a relay in C that is not in this repository, so nobody else could
reproduce those ratios. `make bench` also measured a store that had just been filled, for five seconds at a time.
[Longer runs](figures-of-0.1.md#longer-runs) were much worse than that.

## Options

| | For | Against |
|---|---|---|
| Keep `crates/base/io/examples/relay.rs` | it existed | it ran on parvol's event loop, so the reference would change with what it measures; one thread carried both pages and appends; it did not hold pages back |
| **A relay in `testing/bench` with plain sockets and four polling threads for each connection** | it shares only the submission of disk writes with parvol | it needs eight cores under `steady` |

Only the second was built and measured. It runs as a child process, so that its failure cannot skip the benchmark's
clean-up.

## Is it fast enough?

A slow floor would flatter parvol. It was compared once with the best version of the C relay, which uses Linux AIO,
processes and one shared file, and holds pages back too. fio ran five alternating rounds of 2 s on a quiet machine with 32
virtual cores. Each node had 256 MiB for each connection, and the floor was a build of the `dev` profile.
These are medians and ranges, with times in µs.

| | C relay | floor |
|---|---|---|
| commit, p50 | 268 (220 to 285) | 249 (228 to 264) |
| commit, p99 | 403 (350 to 436) | 375 (326 to 403) |
| steady, log p50 | 305 (264 to 342) | 334 (313 to 358) |
| steady, log p99 | 643 (481 to 659) | 618 (586 to 692) |
| pages a second | 43,104 (35,556 to 47,119) | 45,633 (41,171 to 50,187) |

The ranges overlap in every row. The floor may be up to a tenth slower under `steady`: its median wait is higher, and the C
relay's two best rounds had a lower p99 than any of the floor's. That was not investigated.

## Huge pages, and as much space as the nodes

That floor was no limit. The disk takes about 55,000 pages a second as three copies from huge pages, and the floor wrote from small ones. It also wrote over 6 GiB where the
nodes write over 24, which favoured it on disks that slow down as more of them is written. Now each batch is one huge page, and a node's files are as large as a store may be.

These are pages a second in three rounds of 4 s, on an otherwise idle machine with 32 virtual cores. Its disk switched between two states for a minute at a time. A star marks a run after
which the p99 under `steady` was over 3 ms, and not about 1 ms.

| Pages | Batches in flight | Each node | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|---|
| small | 2 of 512 KiB | 1 GiB | 28,115 | 21,553* | 21,976* |
| huge | 2 of 512 KiB | 1 GiB | 45,562 | 38,203 | 32,053* |
| huge | 2 of 512 KiB | 4 GiB | 30,805* | 28,019* | 52,961 |
| huge | 1 of 1,000 KiB | 1 GiB | 29,381* | 34,185* | 52,524 |
| huge | 4 of 512 KiB | 1 GiB | 26,744* | 52,768 | 19,462* |
| **huge** | **4 of 256 KiB** | 1 GiB | 34,079* | 55,729 | 21,891* |
| huge | 8 of 128 KiB | 1 GiB | 24,545* | 45,181 | 38,485 |

Huge pages gain about half by themselves. The shapes of batches cannot be told apart in this noise, so the one with the best run was kept.

## A disk for each replica

| Option | |
|---|---|
| Two nodes in memory, and all three acks awaited | The floor does this. Parvol would need a quorum of three, which is code that ships only for a benchmark. |
| Two nodes in memory, and nothing else | The majority would never touch the disk. |
| **Two nodes in memory, and the follower among them paused** | Parvol is measured so. Its leader saves a send, and loses the choice of the faster disk. |

## The order of a run

- The ramp is an fio run of its own, with its own log of writes. Both logs are read only after the measured run, so
  the volume is idle between the two only while fio restarts.
- For `--new` the wait for a calm disk comes before the cluster starts, and not after. Otherwise the nodes could use that time
  to prepare their space, and the figure would leave out what a user's first writes meet.
- A long run reports the slowest window's rate beside the worst p99. With one append in flight, a stall is a single
  sample, which a p99 does not show.
