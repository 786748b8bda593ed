# Poll while busy, yield between looks, and sleep when yields stall

## The problem

A write wakes the gateway, the leader and a follower, twice each. A 4 KiB round trip over loopback took
101 µs between sleeping threads and 23 µs between polling ones. But polling must cost nothing when idle,
and must not hurt on two cores, beside a database, or with a hundred nodes on one machine.

## How it was measured

`crates/base/io/examples/relay.rs` (since replaced by [the floor](floor.md)) was the loop alone: an NBD sink with a gateway, a leader and two followers,
which answers after two synced copies. fio drove it with new random data, in the `commit` and `steady`
workloads of `make bench`. It cannot be read back, so its data was not verified. The machine had 32 virtual
cores (AMD EPYC), one virtio disk, and nothing else to do; fewer cores are by `taskset`. Figures are the
log's p50 / p99 in µs, medians of 3 to 5 alternating runs of 1 to 3 s. Runs differ by about 10% in p50 and
25% in p99. Commit 8802f14 has every option.

| Option | |
|---|---|
| sleep | Never poll. |
| spin | Poll for 500 µs after each event. |
| census | Spin while `/proc/loadavg` shows fewer runnable threads than 3/4 of the cores, and never under 4 cores. |
| yield | Poll for 500 µs with `sched_yield` between looks. |
| **stalls** | Yield; but sleep for a while when yields keep taking over 1 ms. |

| | sleep | spin | census | yield | **stalls** |
|---|---|---|---|---|---|
| 32 cores, commit | 477 / 733 | | 379 / 782 | 371 / 553 | 379 / 545 |
| 32 cores, steady | 913 / 2,056 | | 635 / 1,712 | 651 / 1,434 | 741 / 1,647 |
| 4 cores, commit | 408 / 586 | 322 / 1,303 | 440 / 1,020 | 342 / 518 | 309 / 477 |
| 4 cores, steady | 823 / 1,696 | 823 / 3,195 | 831 / 2,040 | 610 / 1,417 | 676 / 1,532 |
| 2 cores, commit | 428 / 627 | 1,679 / 3,293 | 416 / 610 | 367 / 502 | 334 / 477 |
| 2 cores, steady | 733 / 1,417 | 4,293 / 8,094 | 709 / 1,466 | 586 / 1,155 | 668 / 1,516 |
| 2 cores and 2 endless loops, commit | 420 / 5,079 | | | 7,963 / 11,993 | 424 / 5,341 |
| 8 cores and 8 endless loops, steady | 1,532 / 8,847 | | | 12,386 / 20,054, 36% delivered | 1,499 / 8,716 |
| 100 loops on 32 cores, tmpfs, 50,000 appends/s | 326 / 922 | 1,221 / 4,882, 35% delivered | 326 / 913 | 144 / 375 | 144 / 428 |

In the first two rows, a C program that does the same relaying and spins without end gave 371 / 569 and
651 / 1,729.

## The choice

Stalls. It follows yield where yield wins and sleep where yield is a disaster, and it needs to know nothing
about the machine. The exception is a cgroup's CPU quota, which no yield reveals before it is spent: under
a quota of fewer than 8 cores the loop never polls. That rule was reasoned, not measured.

The loop polls only above about 1,000 events a second; [pings.md](pings.md) says why a busy disk no longer suffices. In an idle cluster of
twelve nodes, a node used 0.06% of a core. After urgent input the window is now [3 ms](database-speed.md#polling-for-3-ms-after-urgent-input).

The price is processor time: under steady the four loops used 297 µs for each write, against 89 µs asleep.
A shorter window buys that back at the cost of the gain:

| Window, without yields | commit | steady | CPU per write under steady, µs |
|---|---|---|---|
| none | 477 / 733 | 913 / 2,056 | 89 |
| 50 µs | 561 / 791 | 1,073 / 2,310 | 123 |
| 150 µs | 489 / 963 | 758 / 1,843 | 219 |
| 500 µs | 379 / 782 | 635 / 1,712 | 298 |

## An idle gateway

At 1,000 writes a second a gateway polled through every pause, on the database's host. It now polls with nothing in flight only if most recent pauses were under 400 µs, as those of a database that waits for its log are.
These are three turns each, of 1,000 appends a second [through a mount](log-through-a-mount.md#how-it-was-measured).

| The gateway polls | Its CPU | p50 / p99 |
|---|---|---|
| Always | 83% | 473 / 1,028 |
| **For answers, and for requests that come soon** | 28% | 528 / 1,122 |
| Never | 13% | 578 / 1,044 |

The goal was twenty such mounts on two cores, at 30 µs more for a write. By these figures no rule meets it on this machine: a wake-up costs 50 µs, and twenty that never poll would take 2.6 cores. Twenty were not run.
Nodes poll as before, since their cores are not a database's.

## Wrong guesses

- That polling cannot pay on two cores. Four loops that yield to each other beat four that sleep.
- That counting runnable threads would tell when to stop. On four cores the census was worse than never
  polling, and it shipped first.
- That a core to spare makes yielding needless. Yields cut commit's p99 from 782 to 553 µs on 32 cores. The
  likely reason is that the kernel ends a synced write in a worker thread on the core that took the interrupt,
  where a spinning loop is in its way.
- That any window is better than none. At 50 µs the loop pays for polling and then for waking as well.
