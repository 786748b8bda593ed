# A shorter path for a write, and many volumes on a disk

## The problem

Our own code took 58 µs of a page on three nodes, and the goal was 25. A disk took 20,000 writes a second from 100 volumes, against a goal of 40,000, and 200 a second
on each of them had a p99 of 162 ms, against 3. **All three goals are missed.** What was gained is below.

## What three disks carry

`make bench ARGS="--volumes --dir /dev/shm --machines metal --rounds 1 --seconds 2 --age 2G"`: 100 volumes with six busy chunks each, skewed pages, TLS, read back.
It ran three times for each build, in turn, on a benchmark machine of 32 virtual cores (AMD EPYC). That is slower than the machine on which the goals were set.

| | Flat out, thousands a second | 200 a second each: delivered, % | Its p99, ms | 100 a second each: p99, ms |
|---|---|---|---|---|
| Before (190b13ab) | 17.7, 13.9, 13.6 | 93, 87, 84 | 451, 526, 703 | 2.8, 4.6, 5.3 |
| [Less work in the node](#less-work-in-the-node) | 18.8, 18.3, 18.3 | 83, 88, 91 | 716, 445, 521 | 3.2, 2.6, 3.7 |
| That, and [light connections on workers](#light-connections-on-workers) | **22.7, 24.6, 26.6** | 100 | **12, 7, 6** | 2.6, 2.0, 2.5 |
| Less work, and [a profile-guided build](#a-profile-guided-build) | 21.1, 22.8, 21.0 | 100 | 147, 259, 11 | 9.9, 1.6, 1.7 |

The last two were not run together. One volume, in the same runs, on 16 of the cores, with TLS and stores in memory:

| | 128 chunks, 64 pages in flight, thousands a second | A lone append: p50, µs | p99 |
|---|---|---|---|
| Before | 38.2, 32.2, 29.2 | 193, 225, 206 | 302, 351, 336 |
| Less work in the node | 31.9, 31.8, 30.8 | 232, 209, 225 | 355, 355, 371 |
| That, and a profile-guided build | 37.0, 42.5, 39.9 | **166, 142, 161** | 280, 230, 277 |

So less work in the node shows only with many volumes, and there barely beyond the noise. The log's p99 beside pages was not measured for any of these.

## Where the time goes

A saturated loop under 100 volumes, after the changes to the node and before the one to the workers, from call stacks on a busy machine:

| | % of the loop |
|---|---|
| Sending, with TLS and the wake-ups of gateways and workers | 23 |
| Waiting for sockets, receiving and decrypting | 23 |
| The store, with its writes to memory | 19 |
| Decoding, admitting and encoding messages, and all else in the node and its groups | about 27, of which `Group::poll` is 4 |

**The roofline of this work is therefore about 1.4 times**, if the node and its groups cost nothing. The guess that the 17 steps of a leader's poll mattered was wrong.

## Less work in the node

No function took over 3%, and the machines have no hardware counters. So each change was counted under `valgrind --tool=callgrind --cache-sim=yes`, inside `Node::step`, on the cluster of the node's
scenarios ([the rig](short-path.patch)): 240 chunks, 20,000 writes of 4 KiB a second, a step each 100 µs, the waived mode. The figures are for one write on three nodes, without the virtual
disk and network and the ciphers. They include the store. The simulated second cache has 1 MiB for all three.

| Each on top of the last | Instructions | Misses of the second cache |
|---|---|---|
| Before (085a9b93) | 179,300 | 1,171 |
| Sets of slots without iterators | −4,800 | +6 |
| A log is searched from its end, and keeps its ring between checkpoints | −1,200 | −56 |
| A poll works out only what it uses | −5,400 | −27 |
| One buffer for all groups' effects; none kept in a replica | −2,000 | −83 |
| Replicas are found by hashing | −2,700 | −33 |
| A ping sums only the groups with entries in flight; debts only where a follower lacks room | −3,600 | +4 |
| A report is refreshed only if the group's `SteadyState` has changed | +700 | −30 |
| Waits are worked out only if there are any | −2,000 | −6 |
| A replica's state is prefetched | +3,500 | not simulated |
| The store's room is counted only for a long backlog | −3,200 | 0 |
| **After** | **158,700** | **945** before prefetching |
| The safe mode: before; after | 228,400; 203,100 | 1,508; 1,272 |

Witnesses add 44,000 instructions, a quarter of it to encode and decode their five messages. Applied marks take 2,500. A watermark costs a write almost nothing.
Every change left `parvol-sim fingerprint` as it was; the last came after that comparison.

- **Reports and pings** each walked every group that had written, every 25 ms. That is a pause of the loop, so the gain is meant for the tail. An assertion in test builds checks that no report is left stale.
- **Prefetching** took 7 and 8% off the rig's real time with 600 chunks of 16 KiB pages, in two pairs of runs. On real processes, switched on and off in one binary, it showed nothing:
  29.7, 31.6 and 30.0 thousand pages a second over 128 chunks, against 31.5, 33.2 and 28.2. It is kept for the first figure, and is the first thing to remove if it is in the way.

## Light connections on workers

A connection went to a worker only above 400 pages a second. Each of 100 gateways sends a node 70, so all their system calls and ciphers stayed on the loop. Now a loop that is 85% busy
gives up every connection that has carried a page. One comes back below eight pages a second, or when the loop is under a third as busy.

The table's row is of a prototype, which differs in two ways: it lacked that last rule, and reviewed every 40 ms. The price is two more hops between threads for those pages, and up to three threads.

## A profile-guided build

A write misses the first instruction cache about 8,400 times, and the compiler does not know which of its branches are rare. `scripts/build-guided` counts them under the benchmark's workloads, through NBD and a mount
and in both modes, and builds again. `make package` uses it. It takes about six minutes on 32 cores, and gives a slightly different program each time.

The loads in the tables were not among those that it trains on: they have other generators, and many more chunks or volumes. Elections and resyncs are hardly in the profile, so they may be slower. That was not measured,
and the tests run on the ordinary build.

## What failed, or was not built

| | |
|---|---|
| One unit of code generation for each crate of the path | 6% fewer instructions, for a build that takes twice as long |
| One ack for all groups of a turn | Not built. Acks already share their sends, and the frames of two acks are about 3% of the instructions |
| Payload handles and one drain | Not built. Moving effects and finding payloads are under 2% |
| No advance for a timer that has been put off | Not built. It is 0.2 of a write's 7.8 advances |
| Applying a long run of pages in slices | Not built. It would shorten a pause of 80 to 150 µs, for more sends |
| Measuring many volumes on new stores of 768 MiB | Every build took about 10,000 a second, with a p99 of about 220 ms, probably because the files were growing. The benchmark ages larger ones first |

## Next

**A node that is short of credit wastes its loop.** Every group that waits is advanced each millisecond, and its requests start again from the top. In the rig, with 600 chunks on stores of 600 MiB, a write then asked for credit 22 times
and took 19 advances in place of 8, and three times the processor time. With 768 MiB it never waited. Waking groups in order, as far as a grant reaches, would end that.

The rest is the store's 35,000 instructions, the 18,000 of encoding and decoding, and a system call for each answer to a gateway.
