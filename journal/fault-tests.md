# Fault tests: derive the order, and make holes on purpose

`testing/faults` was written as an independent check, from the promises and not from the code. It uses none of parvol's
crates: only the command line, and an NBD client of its own. Every number here was taken on a 32-core machine that was
very busy with other work, with a load average of 40 to 400.

## What is promised, and what checks it

| Promise | Check |
|---|---|
| Acknowledged writes stay, also through power loss everywhere (C1) | all that was ever written is read back after faults; `holes`, `power-loss` |
| No stale read, also from a cut-off leader or for a fenced owner (C2, C8) | the checker; `deposed-leader`, whose leader never times out |
| Overlaps keep wire order (C3), and reads do too ([nbd.md](../docs/nbd.md)) | the checker; `holes` |
| Writes are atomic up to 32 MiB and across borders, trims within a chunk (C4) | the checker; `longest-writes` |
| Outcomes never flip, and replicas converge (C5) | the checker; `io-timeout`; `volume verify` after faults |
| After a takeover the old owner is refused and says so; `EPERM` changed nothing; a takeover names what it waits for (C6) | the checker; five kinds of takeover; `takeover-waits` |
| Requests wait and do not fail; other chunks go on; I/O resumes (C7) | no error without `--io-timeout`; every chunk must serve during a fault of one node and after any; `no-majority`, `interrupted-catch-up`, `dead-connections` |
| A node that returns unseats nobody | `returning-node` |
| Old and empty disks wait, also if the metadata was restored with them (C9) | `old-disk` (four ways), `old-disk-and-metadata`, `forgotten-takeover` |
| Beside a dead node, one that returns serves by itself if an owner and a manager are there (C9) | `crash-and-shutdown`, `power-loss`, `second-fault` |
| Otherwise it waits for the third node or for the command that `status` gives (C9) | `nobody-vouches`, `takeover-waits` |
| The loss of a machine with a node and the gateway needs no operator (C9) | `node-and-gateway` |
| Damage is never returned, is mended, and is not absence; EIO retires the disk (C10) | flipped bits, garbled packets; `repair-on-read`, `scrub`, `every-copy-damaged`, `failed-disk` |
| A full disk still reads, trims, deletes and elects (C11) | `full-store`, `full-file-system`; random full disks |
| No manager is needed to survive any one failure (C12) | `no-manager`; a dead manager beside other faults |
| Repair survives its source, target and manager, and keeps racks apart; drain and remove (C13) | `interrupted-repair`; random lost and drained nodes |
| Nothing is exposed by accident, and nonsense harms nobody (C14, C15) | `strangers`; no process may ever end by itself |

Not checked here, and left to other tests: what each credential may do, block status, `parvol mount`,
a machine that is restored with its memory, and the loss of a drive's own cache. A power cut here is a shutdown of the file system.
The load uses `--shared`, so the rule of one writing connection is left to [the audit](audit.md).

## Why not Porcupine

A general checker searches for a linearization, in time exponential in the requests in flight: 64 here. The usual escape is
to check each sector alone, which cannot see a torn write. And linearizability is too weak anyway: two writes in flight
may take effect in either order, which C3 forbids. So Porcupine was not tried.

Our problem is easier. Each sector names its write, and the order of overlapping writes is promised. A read then has to lie
between the write that it saw and the next, and the history is right if these links and the clock make no cycle. The
checker's answer does not rest on that argument: it lays the requests out in one order and replays them on a plain array.
So whatever passes is linearizable, as one register the size of the volume. A history of 9.7 million writes took about a minute.

- It agrees with a twin that tries every order on 50,000 small random histories, of which 17,626 are wrong.
- It names a planted stale read, lost write, torn write, swapped overlap, flipped outcome, fenced write and fenced read.
- The price: the load never has overlapping writes in flight on *different* connections, since no client can know their
  order of arrival. Reads race freely. A history with such a race fails as one that cannot be judged.

Mistakes were also switched on in the real binary, to see the whole apparatus fail:

| Mistake | Caught by |
|---|---|
| a suspect replica votes | `old-disk`: a lost write |
| apply ignores the look-behind | the first round of random faults, and `holes`: swapped overlaps |
| a duplicate is applied again | the first round: a torn write |
| reads are not confirmed | at first nothing; now `deposed-leader` |
| a retry lands over its successor | at first nothing; now `holes` |
| no seal; an abort without an entry | **not** by a round of 40 faults |
| a no-op below a voter's checkpoint | **not** by `holes` |

The last three need orders of events that real processes seldom give. The model check catches them (`make planted`).

## Findings

**A dead connection stalled its chunks for as long as TCP cared to retry.** Each pair of processes has several connections,
and only one carries pings. When the path of another died, as when one of two routes fails, the peer looked well and
nothing gave up. It showed as one wait of 15.7 s among some 2,800 faults. That is the kernel's limit with our cap on the
retransmission timeout; before Linux 6.15 there is no cap, and the limit is a quarter of an hour. Now `io` closes a dialled
connection that is retransmitting and has had no acknowledgment for a second. `TCP_USER_TIMEOUT` was rejected because it
also fires on a peer that merely pushes back. The test hosts now retry for minutes, and `dead-connections`, which failed
after 90 s, passes in 5.

**A node that turned writes away said that it was not full**, and `status` said ok, when it had some room but less than the
write. The simulator had found the same minutes before, and its mend passes here.

No run showed wrong data. The other findings were against the tests:

- *Elections met no holes.* In 363 random faults, 1 of 1,323 elections did, and none of 2,340 when a leader of 130 loaded
  chunks failed. On a healthy network entries arrive in order. Now one follower's connection for pages and the other's for
  appends are cut just before the fault. Every write is still acknowledged, and every election must fill a hole.
  Spare connections later let appends get round that, so the scenario `holes` now [withholds a large write too](changed-tests.md#changed-with-the-repairs-to-old-disk-copies-and-to-confirmation).
- *A deposed leader stepped down before it could serve a stale read*, so a timeout was hiding the safeguard under test.
- *Random full disks were seldom full* (2 of 11), since the store had grown already. Now all are.
- *Three false alarms*, in the first rounds with `--io-timeout`. Zeroes do not name their trim, so the checker has to guess
  whether one that timed out has landed, and it overlooked that a later read on the same connection settles the matter. With
  that mended, the three recorded histories replay correctly. A wrong guess can fail a history, never pass one.

## Nodes that fail in part

The random faults last at most five seconds unless service is demanded, and none of them left a node that answers pings and does no work.
`make faults` now also has four rounds of such faults (`testing/faults/src/partial.rs`). They are rounds of their own, so the seeds of the
others mean what they did, and `--short` has none. Each fault strikes a leader. For at least 12 s every chunk must answer each read and write within 40 s,
and a node that is of no use for good must be replaced within 90 s. Slow and hung disks need control groups that can limit I/O.

```sh
parvol-faults run --only none --faults 0 --partial-rounds 1 --partial hung-reads,blocked-port
```

| Fault | At 161ab0e |
|---|---|
| `hung-reads` | Two chunks answered no read |
| `dead-disk`, `blocked-port` | Nothing was rebuilt |
| `saturated-disks` | The lost node's replicas were not rebuilt, and 79 copies failed |
| `sends-only-small-packets`, `gets-only-small-packets` | Two chunks answered no read, or no write |
| `one-way-cut-during-move` | One chunk answered no write |
| `slow-disk` | Passed, so it only guards against a relapse |

## Counts

The last run, after the mend: all 21 scenarios, and seeds 120 to 131 on loop devices over tmpfs. Earlier versions passed
2,790 faults, 543 of them on the real disk.

| | |
|---|---|
| Faults, of 33 kinds | 604, of which 404 in pairs |
| Faults during which every chunk had to serve | 288 |
| Reads judged | 1,243,754 |
| Writes acknowledged, and those across a border | 1,791,925 and 155,866 |
| Writes left open, and those seen to have landed | 11,113 and 1,939 |
| Requests refused to a fenced owner | 16,824 |
| Elections, and those that met holes | at least 2,351 and 49 |
| Verifications | 445 |
| Violations | 0 |

## How long clients wait

`make failover` at 275214c, with default settings, three nodes and one shared disk: medians of three runs, with ranges, in ms.
Each wait runs from just before the fault until all 130 chunks that the node led have acknowledged a new write. Steady delivered
11,800 to 12,800 pages a second, and flat out about 21,000.

| | Goal | Steady | Flat out |
|---|---|---|---|
| Killed | 500 | 70 (58 to 76) | 64 (59 to 75) |
| Paused | 1,000 | 407 (399 to 453) | 409 (399 to 426) |
| Cut off | 1,000 | 416 (398 to 418) | 444 (442 to 454) |
| Disk hangs (on loop devices; an earlier build on a very busy machine, below the steady rate) | 1,000 | 843 (795 to 845) | 779 (778 to 833) |

In the first three rows, 1,870 of the 2,340 elections met a hole. Each was filled from the other follower's log, and none became
a no-op.

| | Goal | Measured |
|---|---|---|
| Takeover of 200 chunks, until the first write | 1 s | 18 ms (15 to 18) |
| Elections in 10 minutes of pages | 0 | 0, but on tmpfs and an earlier build, at 16,192 pages/s |
| Restart with 10 GiB, until every chunk serves | 3 s | 400 ms (354 to 433) |
| Log p99 during a rebuild | 2x | **missed**: 15.6x in one run at 226 MB/s, and pages fell from 12,119 to 9,728 a second |

The rebuild has not been profiled. The suspects are that each source is paced and the target is not, and that a new store writes
zeroes ahead of all that it is sent, on the disk that every node shares here.
*Growth by zeroes has since been superseded by [contiguous-writes.md](contiguous-writes.md).*

At the same commit `make faults` made 503 random faults and passed 24 scenarios. One round failed, through
[a mistake of the judge](changed-tests.md#a-fourth-false-alarm-about-a-trim).

## A mark that outlived its truth
Two reviews found the same hole by reading. A node that started while no manager answered left its clean-shutdown mark
with them. If it then acknowledged writes, lost power and was restored to that shutdown, the mark cleared it. Letting peers
void the mark only narrows the hole, since the peer that knows may be the one that is down. So such a node now waits for a
manager. That costs a little of C12, and only time.
*The marks have since been removed, and every start is untrusted.*

## Since every start is untrusted
C3, C8, C9 and C12 changed, so an independent review listed the promises again (the first table), [replaced the tests of the old availability](changed-tests.md#the-fault-tests-and-the-audit-now-that-every-start-is-untrusted)
and added five scenarios. These are the first results at each commit, with the `dev` profile unless it says otherwise, and a load average of 37 to 140. **No run gave a wrong answer.**

| Commit | Run | Result |
|---|---|---|
| acba133 | The 27 scenarios, unchanged | 20 passed. Two expected the old availability. Five could not verify an idle volume of one chunk (bug 174) |
| 6f4f8b7 | Seeds 100 to 109, and four rounds of partial faults | 11 passed. Seed 102 expected the old availability. Seeds 100 and 105 [timed out](#rounds-that-need-a-quiet-machine) |
| eb3aea2 | All 32 scenarios and the same rounds, on tmpfs | 44 passed, with 483 faults and 788,918 reads judged. Seeds 100 and 105 timed out |
| 4c91ca1, `release` | The same | 45 passed, with 533 faults and 1,171,416 reads judged. Seed 100 timed out, at a load average of 115 |
| a7e3b24, `release` | All scenarios, seeds 101 to 104 and one round of partial faults, on tmpfs | All 37 passed, with 258 faults and 621,202 reads judged. So did seed 100, at a load average of 37 to 64 |
| 8fc725e, a7e3b24 | `make faults-databases` | Both databases kept every confirmed commit |

### Can the new tests fail?
A build was made that ignores `acked` and keeps a chunk armed across sessions. `old-disk` and the audit's `old-metadata` then lost writes.
`forgotten-takeover` passed, and so was worthless: the manager had answered the paused owner's watch before it was restored, and the owner read that when it woke.
The scenario now restarts the manager first, and that build serves a fenced owner. `old-disk-and-metadata` passes with that build too; its image is from an earlier term, which `heard` refuses.

### Rounds that need a quiet machine
Every fifth seed has `--io-timeout 300ms`. On the loaded machine 5 to 10% of its requests timed out with no fault in force, so health rightly said degraded, and the round never saw the cluster whole.
The first guess was that proving connections had slowed the data path. It had not: run side by side on seed 105, d0e0d35 and the new build had the same latencies in every 10 s
(medians of 16 to 62 ms against 17 to 49, and a p90 of 188 to 302 ms against 219 to 300). Both seeds passed once on tmpfs, and later timed out there too, at a load average of 110.

### How long clients wait now
`make failover ARGS="--repeats 3"` at cb4d1d5, with the disks on tmpfs and a load average of 26 to 68. One node is dead, and another has been away for 5 s.
Each wait runs from that one's return until all 390 chunks have acknowledged a write.

| It returns from | Goal, ms | Median and range, ms |
|---|---|---|
| A crash | 5,000 | 1,705 (1,404 to 1,840) |
| A power cut | 5,000 | 1,800 (1,638 to 2,009) |
| A pause | 5,000 | 825 (804 to 825) |
| A cut | 5,000 | 1,172 (1,149 to 1,519) |

Single failures under the steady load took 277 ms for a kill, 519 for a pause, 455 for a cut and 777 for a hung disk, and a takeover 62 ms. Only 10 to 29% of those elections met a hole, or 15 to 39% with a hung disk.

`make scale ARGS="--nodes 30"` ran d0e0d35 and cb4d1d5 side by side, once. Failover and the cost of a write were the same. **A cold start took 4.8 s against 1.6 s,**
and an idle node 0.6% of a core against 0.3%. At 86 nodes these were 15.4 s and 0.9%, so the goals of 60 s and 1% may be missed at 600. Neither has been profiled.
