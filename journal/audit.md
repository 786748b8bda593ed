# An independent audit

[The audit](../testing/audit/README.md) records what clients send and get back while nodes fail, and checks the record against each promise of the requirements and
the documents. Its author wrote none of the system. `make audit` repeats it, and prints the table below.
[The first audit](#the-first-audit), under a light load, is now its part `script`.

## The last runs

| Commit | Result |
|---|---|
| 862d78d | All 27 parts passed, with 6,394,735 requests. Every promise that was checked held. |
| 1f5ef15 | 25 parts passed, with 7,107,205 requests. **Promise 54 was broken** in `useless-disk` and `useless-link`: the node was replaced, but `status` never named it ([bug 101](bugs/101-useless-node-is-not-named.md)). The other 53 that were checked held. |
| da45e87, d63d386 | Both passed, with the [added promises](#promises-that-were-added-later). |
| 1d5d7ec | All 33 parts passed, with 6,822,392 requests. |
| cd4a687, whose program is 0.1.0 | All 33 parts passed, with 8,664,583 requests. Promises 1 to 48 and 50 to 60 held, and 49 (speed) is not checked. |
| acba133 to cb4d1d5, in pieces | The first since every start is untrusted. 34 of 36 parts passed. `recipes` met an option in operate.md that no longer existed. **Promise 56 was broken** in `quick-moves`, by a stall (bug 137 or 200). |
| eb3aea2 | 35 parts passed, with 6,710,999 requests. **Promise 56 was broken** again, by the stall of [bug 200](bugs/200-vouch-between-two-moves.md). Checking its fix found [bug 201](bugs/201-learner-with-the-longest-log.md). |
| 4c91ca1 | All 36 parts passed, with 6,525,033 requests. |
| a7e3b24 | All 36 parts passed, with 8,064,221 requests. |
| 73bd13a | 35 parts passed, with 8,793,502 requests. `recipes` did not find its script, because the audit was run from a copy outside the tree. It passed from the tree. |
| 49daef78 | All 51 parts passed, with 13,447,813 requests, in 12 minutes at a load average of about 90. Every promise up to 80 held, except that 49 (speed) is not checked. |
| 93ab817e | 50 parts passed, with 14,284,476 requests and no wrong answer. **Promise 43 was broken** in `recipes`: three chunks waited for an operator ([open bug 590](bugs/590-returned-disk-is-not-vouched-for.md)). The recipe was ended by hand after seven minutes. |

Each was the first run of `make audit` on its commit. All but cd4a687 shared the machine with other suites. The audit does not provoke the [known issues](../docs/known-issues.md).
In particular, **promise 57 was broken** when the new replica's disk was far slower than the writes ([bug 114](bugs/114-copy-to-a-much-slower-disk.md), since fixed), a case that
its part [no longer tries](changed-tests.md#the-audits-part-hot-rebuilds). The table below is from the first whole run.

## The verdicts at e37fb76

**No promise that was checked was broken.** All 27 parts passed at their first run, with seed 1 and the `dev` profile, in 6 min 37 s on 32 cores at a load average of 80 to 100.
They judged 6,000,780 requests. The trials reached 1,600 to 3,500 writes a second, except the two on slow disks. The longest wait beside a sound majority was 6.5 s.
One step was added to `hung-disks` afterwards, because that part had once passed at 161ab0e. With it the part passed at this commit, and failed at 161ab0e.
An earlier whole run, at 7df3415, also passed.

A *check* is an expectation that was met, or a period in which no request waited too long. The counts of requests are those that the checker put in order.

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1 | A read returns the last acknowledged write or a newer one, through any failure of one replica | held | 1,984,419 reads |
| 2 | An acknowledged write survives power loss on all three replicas | held | 23 checks |
| 3 | Overlapping requests take effect in the order sent on a connection | held | 2 checks, 3,867,361 writes |
| 4 | All connections see one disk, also when their writes conflict | held | 205,682 racing writes |
| 5 | No read is stale, on a deposed leader or a replaced owner | held | 1 check, 24,751 sent to replaced owners |
| 6 | No write is torn, up to 32 MiB and across chunks | held | 1 check, 114,646 border writes |
| 7 | Trim and write-zeroes read as zeroes, and are ordered like writes | held | 61,794 trims |
| 8 | An unacknowledged write lands or vanishes as a whole, and finally | held | 3 checks, 3,043 undecided writes |
| 9 | Replicas converge, and `volume verify` says so | held | 113 checks |
| 10 | A new volume, and what a resize adds, read as zeroes | held | 6 checks |
| 11 | Errors are the documented ones, and a refusal changes nothing | held | 1 check, 33,291 refused |
| 12 | A closed connection undoes no later write; a half-closed one is served in full | held | 20 checks |
| 13 | One owner at a time; the old one's writes are wholly in or wholly refused | held | 10 checks, 450 refused border writes in flight |
| 14 | A takeover works from a live, hung, cut-off or dead owner | held | 57 checks |
| 15 | `attach` on an owned volume is refused; `volume detach` fences a dead owner | held | 3 checks |
| 16 | With a fault on one node, every chunk serves within seconds | held | 36 checks |
| 17 | Without a majority a chunk stalls, and other chunks go on | held | 13 checks |
| 18 | I/O resumes by itself when a majority returns | held | 143 checks |
| 19 | Kills, pauses, cuts, lost packets and wrong clocks never cost a right answer | held | 87 checks |
| 20 | About 130 elections at once end within seconds, and lose nothing | held | 12 checks |
| 21 | Attached volumes serve and fail over with every manager down | held | 29 checks |
| 22 | A rolling restart fails no request, and a node that returns catches up | held | 9 checks |
| 23 | An empty or old disk catches up before it votes or answers | held | 47 checks |
| 24 | A node that crashed or was shut down cleanly votes again at once | held | 37 checks |
| 25 | After a power cut three replicas settle; two wait for `node trust`, and `status` says so | held | 48 checks |
| 26 | An old copy of a disk is recognised at another path | held | 4 checks |
| 27 | A damaged block is never returned, and is repaired | held | 9 checks |
| 28 | Damage on the wire is caught | held | 1 check |
| 29 | A node whose disk fails stops by itself | held | 5 checks |
| 30 | A full disk loses nothing, and writes resume when space is freed | held | 19 checks |
| 31 | Reads, trims, elections, takeovers and restarts work while disks are full | held | 23 checks |
| 32 | One full node needs no operator while the others have room | held | 5 checks |
| 33 | Stalled writes do not block the trim that would make room | held | 6 checks |
| 34 | Any `index_memory` works, even 0 | held | 9 checks |
| 35 | A store's file stays within `capacity` and its margins, and the space of trims returns | held | 457 checks |
| 36 | A lost node's replicas are rebuilt by themselves | held | 10 checks |
| 37 | Replicas are on distinct hosts and racks; a majority on one host is not called ok | held | 2 checks |
| 38 | A drain ends, and a node that joins is used | held | 38 checks |
| 39 | Health is ok only when I/O is served, and unavailable only when it is not | held | 1,792 health samples |
| 40 | Lost, old or damaged metadata causes no wrong answer or deletion, and can be rebuilt | held | 59 checks |
| 41 | Nothing is formatted or overwritten unasked | held | 2 checks |
| 42 | `parvol mount` keeps synced files through a crash, and all files through a stop | held | 1 check |
| 43 | The commands of operate.md work as written | held | 1 check |
| 44 | Nothing listens beyond loopback without TLS, and a credential opens only what it names | held | 26 checks |
| 45 | The other promises hold with TLS, also with every manager down | held | 7 checks |
| 46 | Renewing credentials or replacing the authority fails no I/O, and shuts the old keys out | held | 21 checks |
| 47 | Bad input gets an error, crashes nothing and disturbs no other client | held | 14 checks |
| 48 | No process ends by itself | held | 386 checks |
| 49 | Writes are nearly as fast as a local disk | not checked | see `make bench` |
| 50 | A command that reached the gateway first never takes effect over a later, acknowledged one | held | 596 checks, 567 abandoned writes that had arrived |
| 51 | Block status calls only zeroes zero, and shows what a trim has freed | held | 1 check, 12,770 extents called zero |
| 52 | A client that behaves keeps its connection, also through a network outage | held | 171 checks |
| 53 | A node that fails in part stalls nothing for more than seconds, also under load | held | 110 checks |
| 54 | A node that reports but is of no use is named by `status`, and replaced | held | 20 checks |
| 55 | A cluster that is merely busy rebuilds nothing, and elections end however slow the disks are | held | 10 checks |

## Promises that were added later

A second independent review listed the promises again, and added these with six parts. Of the rest that it found, those that are still left out are [listed below](#what-a-pass-does-not-show).

| | Promise | Parts |
|---|---|---|
| 56 | Any one node may be lost at any moment of moves that follow each other or are called off | `quick-moves` |
| 57 | A lost replica is rebuilt while its chunk is written as fast as possible, and the chunk serves | `hot-rebuilds` |
| 58 | A paused gateway refuses nothing to a client that awaits its replies, and keeps a silent client before its successor | `pauses-unix`, `pauses-tcp` |
| 59 | A clone of a running node is refused, stays refused, and disturbs nothing | `clones` |
| 60 | Health is never unavailable while replicas move and I/O is served | `moves-health` |

A third review followed the change of C3, C8, C9 and C12. It reworded promises 21, 24 and 25, and added two. A machine that is restored with its memory cannot be made from processes, and is left to the simulator.

| | Promise | Parts |
|---|---|---|
| 24 | Beside a dead node, one that returns serves by itself, given an owner and a manager | `second-faults`, `power` |
| 25 | After a power cut, two replicas without an owner wait for `node trust` | `power`, `script` |
| 61 | A disk that was restored together with the metadata gives no answer before it has caught up | `old-metadata` |
| 62 | The loss of a machine with a node and the gateway on it needs no operator | `lost-machines` |

A fourth review listed what 0.2.0 adds, from the requirements and the documents. It read the product's code only to diagnose a failure. [promises.py](../testing/audit/promises.py) has the words.

| | Subject | Promised in | Parts |
|---|---|---|---|
| 63, 64 | A snapshot is one instant, and never changes | C21 | `snapshots`, `snapshot-power`, `snapshot-disks`, and those of mounts and upgrades |
| 65 | Backups and clones | C21, backups.md | `backups` |
| 66, 67 | Readers | C22 | `readers` |
| 68 to 70 | Reads and writes through a mount, its gateway's death, and its loss of the volume | C1, C2, C6, C23 | `mount-ext4`, `mount-xfs` |
| 71, 72 | `--resume`, and growth under load | mount.md, volumes.md | the same |
| 73, 74 | Fair shares, and limits | C24, databases.md | `sharing`, `limits` |
| 75 | Servers with several disks | configuration.md | `servers` |
| 76 | Revocation | C14 | `revocation` |
| 77 | The record of events | monitoring.md | `events` |
| 78 | What 0.1.0 stored opens | C19 | `first-release` |
| 79 | One connection writes at a time | C3 | `clients-unix`, `clients-tcp` |
| 80 | Rolling upgrades | C20 | `upgrade-nbd`, `upgrade-mount` |

### How those are judged

**Snapshots and readers.** The checker searches for an order in each lane apart, which cannot show that a snapshot is one instant of all lanes. And a reader is promised less than a place in the
owner's order. So both are judged by the words of C21 and C22, against the owners' record. Each reading of a snapshot, a clone or a restored backup must also equal the first.
These rules look at pairs of changes. On 3,000 random histories they rejected no view that a search of every order accepts, and 439 of the 458 that it rejects.

**Mounts.** qemu-nbd serves two files on the mount, so the same client records the load. Threads of the audit's own would be killed at a fence, and could not end while a mount stalls.
The kernel may split and reorder requests, so each block of 4 KiB is judged by itself, and by the clock alone.

**That the checks can fail** is shown by 24 more planted violations with their twins, and four wrong lists of events. Real records were also falsified by hand. With a reader's 46,700 requests dated 2 ms later,
336 were rejected. With five snapshots of a mount dated 20 ms after their commands had ended, all five were.

**The new parts found nothing wrong in the program.** They failed four times, each through a mistake of the audit's:

| Part | What happened | The cause, and the change |
|---|---|---|
| `mount-xfs`, seed 2 | A direct write succeeded just after a takeover had fenced its mount, and the new owner did not have it | The pages and the log were in one file. Once a file's write-back has failed, and until a sync has reported that, Linux takes direct writes to it into the cache. On XFS over a failing nbdkit, with no parvol, such writes succeeded, and with two files they got `EIO`. The load was given two files, and has one again since [bug 776](bugs/776-direct-write-succeeds-after-a-fence.md) was fixed |
| `mount-xfs` | A takeover could not mount | Its two hosts share a kernel, which refuses a second XFS with one UUID. It now passes `-o nouuid`. A clone on its original's host needs that too, which backups.md now says |
| `upgrade-nbd` | Writes stalled | Ten snapshots had filled its nodes, as `status` said. They now have twice the room |
| `sharing` | fio did not start | Its options were in the wrong order |

## What it found

| Where | Finding |
|---|---|
| 161ab0e, bugs that reviews had found | 1 (`clients-unix`, `clients-tcp`), 9 and 10 (`recipes`), 24 (`hung-disks`, `bad-links`), 25 (`cut-moves`), 28 (`useless-disk`, `useless-link`), 38 (`tls`) |
| The first fix of bug 1 | [Bug 49](bugs/49-slow-writers-stall-a-gateway.md): slow writers to one block stalled every other client, while health said ok |
| The first fix of bug 24 | It missed large packets that are lost only from the gateway to a leader |
| The first fix of bug 28 | [Bug 50](bugs/50-avoided-node-is-no-last-resort.md): a node that had recovered was refused repairs for ten minutes |
| 7cda2d2, promise 60 | [Bug 113](bugs/113-unavailable-during-a-handover.md): health said unavailable while a chunk changed leaders |
| 7cda2d2, promise 57 | [Bug 114](bugs/114-copy-to-a-much-slower-disk.md), since fixed: a flooded chunk is not rebuilt on a much slower disk. `hot-rebuilds` no longer provokes it |

The checker rejects 47 planted violations, and accepts a twin of each. It also agrees with a search of every order on 3,000 random histories.
[changed-tests.md](changed-tests.md#changed-with-the-audit) lists where the audit itself was wrong.

## What a pass does not show

- The load is a tenth of the required 40,000 writes a second, on volumes that hold up to 260 MiB. A cluster has three to eight nodes on one machine, with disks in memory.
- The bounds are generous: 25 s for a request beside a sound majority, and 90 s for what happens by itself.
- Order across connections is demanded where the clock implies it, and where a command was known to be in the gateway's socket and its client then closed or was replaced,
  as [nbd.md](../docs/nbd.md#order-across-connections) says. The load uses `--shared`, and successors are also tried without it.
- A store's file may exceed `capacity` by its margins of 7 MiB. The promise was changed to say so.
- Moves are struck at eight random moments in a run, so a window of milliseconds is left to the simulator and the model. The blocks that fio floods are compared between replicas, but not recorded.
- The mount is tried with files, through the driver that the kernel has, which in these runs was `fuse`. Databases are left to `make faults-databases`.
  These runs lacked the right to grow a mounted ext4, so only its device grew. XFS grew.
- Backups go to a directory, and are restored into the same cluster. The next version is today's with a patch, since there is no later release.
- Fair sharing is held only to a quarter of the neighbour's bytes, and to no latency but the 25 s. On disks of 40 MiB/s the volume, whose requests are smaller, moved 0.36 to 0.48 of what its neighbour did.
  Its writes across a border, which overlap and so wait for one another, took up to 9.6 s.
- No machine is restored with its memory (C8), which processes cannot imitate.
- Bad input is noise, crowds and bad NBD requests. A client with a valid credential that speaks the nodes' protocol wrongly is left to the crates' tests.
- Not audited: speed, scale, `make run`, deploy.md, the dashboard, metrics and alerts, strict ordering, expired credentials, requests that reach a manager late,
  old copies of a stopped node's disk on another machine, `node run --replace`, a clone that is cut off from its original, `volume salvage`, S3, read-only credentials,
  the systemd units, and health in any view but `status`. The known issues are not provoked here.

## The first audit

The fault tests were written with the system, and may share its blind spots. So the promises were listed again from the
documents, and checked with [a recorder and a checker](../testing/audit/README.md) that were written without reading the
implementation or its tests. Code was read only to diagnose the finding and to plant a fault, after the checker was done.

### The promises, and how each was tried

| Promise | Tried by |
|---|---|
| C1, acknowledged means durable | Six power cuts of all three nodes at once: with the witnesses kept and removed, with the gateway and managers too, with holes from lost packets, with no manager |
| C2, no stale read | Every read. An owner cut off together with one node, and paused owners, are sent new reads after their takeover |
| C3, overlaps keep their order | Up to 16 requests in flight on 96 KiB of one connection; three connections racing on 24 KiB; through all faults |
| C4, atomic from 512 B to 32 MiB, across borders | Five of the seven lanes lie across a border. Trims are judged for each chunk |
| C5, an outcome never flips; replicas converge | Killed gateways, and `--io-timeout 300ms` while all nodes crash; `volume verify` after each group of faults |
| C6, one writer | Takeovers from live, paused, killed, cut-off and half-attached owners, also while nodes crash and replicas move; one that must wait and name its chunks; a chunk that a resize adds; `attach` without `--force` |
| C7, stall without a majority | Two nodes down: no answer, no error, `status` says so, and it resumes; other chunks go on |
| C8, time never decides safety | Pauses; four one-way partitions; clocks at 3 and 0.3 times the pace, and off by hours to 400 days; on separate machines, real clocks set under load |
| C9, old and empty disks | Each alone, and while the only other holder is down, with restarts meant to launder it; images of a paused node and of a clean shutdown; a crash and a shutdown vote at once; `node trust` is asked for, and works |
| C10, damage | 1,000 random sectors of a live store overwritten: none is returned, and mending is reported. A node whose writes fail stops |
| C11, a full disk | Filled until a write stalls; then a failover, reads, trims, the write's completion, and deletion |
| C12, no control plane | Two managers and etcd killed; then two failovers, restarts and a power cut |
| C13, redundancy returns | A node lost under load, and rebuilt on a spare; distinct racks on six nodes |
| C14, strangers | Each role refuses to listen beyond loopback; a credential against another volume, a later one of its name, and an admin's commands |
| C15, bad input | Noise on every port under load; bad sizes, names and files; a store of noise is refused and left alone |
| The README's six | They restate C1 to C10, C12 and C13 |
| [nbd.md](../docs/nbd.md#errors) | The error for each of 12 bad requests; a refused write is never read |
| [operate.md](../docs/operate.md) | Replacing a disk, adding a node, taking over, and the first two cases of a lost majority |

**Promised, and not audited here.** Speed, scale and `make run`. TLS under load, and the rest of [security.md](../docs/security.md):
renewal, grants, crowds. `parvol mount` and the databases. Monitoring. Draining, block devices, strict ordering, a full
file system under a store, and packets garbled on the wire. The order of arrival across connections cannot be seen from
outside, so only what the clock implies is demanded. That damage is mended is taken from a counter and from `volume verify`.

### Why a pass means something

Each sector names its write and its place, and every byte read is compared. For each lane the checker keeps all states that
some order of whole requests allows, given the clock, the order on each wire and the order of owners. It fails when none is left.

- It rejects 13 planted violations, and accepts a twin of each that differs in the last request.
- On 3,000 random histories of six requests it agrees with a search of every order.
- A build whose writes lacked `RWF_DSYNC` failed at the first power cut: the volume never served again.
- It found the loss of data below.

Shutting a file system down, and the power cut of the separate machines, both keep direct writes, so neither can show a
missing sync. On one machine each node therefore runs on nbdkit's write-back cache, which is killed.

### Findings

**A shutdown mark could vouch for an old disk (C9, and so C1 and C2).** At 0a8265e: shut a node down cleanly, take an image,
run it with no manager while the third node is down, then restore the image, restart the machine and stop the other holder.
The chunks served, and all but one lane read data older than acknowledged writes. The page on configuration admitted this,
but C9 has no such exception. Two reviews had found it by reading, and 6e0c80f closed it while the audit ran: a
node takes its mark back before it starts. Its test is in `parvol/tests/healing.rs`, and the steps are now in the audit's
script. The price is a limit on C12: a node that left a mark waits for a manager.

Nothing else was found in the system. The audit itself was wrong three times:

- It expected service when one disk was empty and another machine had restarted. C9 says that this waits for
  `parvol node trust`, and it did. The script now demands service after a crash of that machine, and after a restart
  demands the stall, the advice in `status`, and service once the node is trusted.
- Its recorder lost track of the owner when three takeovers passed while it waited on a paused gateway.
- Its first power cut left a dead file system mounted in another namespace, so no node could start.

### Counts

**The final code is 0608039.** Each run is 89 steps and takes six minutes. The separate machines were six virtual ones
with two cores each; the one machine was busy with other work. The seven checks of `audit desk` ran on one machine, and passed.

| | One machine | Separate machines |
|---|---|---|
| Requests | 215,413 | 228,033 |
| Reads checked | 78,700 | 84,086 |
| Writes acknowledged | 116,163 | 122,764 |
| of them across a border; of 32 MiB | 11,666; 17 | 13,113; 12 |
| Trims and write-zeroes | 2,452 | 2,805 |
| Writes left undecided; later read | 552; 223 | 598; 186 |
| of them across a border; later read | 86; 20 | 78; 9 |
| Border writes sent before a takeover returned, and refused | 254 | 288 |
| Requests sent to a replaced owner, none served | 14,105 | 13,744 |
| Owners that were sent requests | 43 | 43 |
| Expectations of service, stalls, `status` and `verify` | 95 | 95 |
| **Violations** | **0** | **0** |

Earlier runs that reached their end:

| Commit | Where | Requests | Violations |
|---|---|---|---|
| 0a8265e | one machine | 1,213,257, nine in ten of them refusals by fenced owners | 4, all of service in the stall after the wrong expectation above, until the node was trusted by hand and the empty disk rebuilt |
| 0a8265e | separate machines | 216,019 | 0, with the node trusted by hand |
| 0e06fb4 | one machine | 232,259 | 0 |
| 0e06fb4 | separate machines, seed 2 | 235,984 | 0 |
| 0e06fb4 | one machine, only takeovers (132 owners) amid crashes, lost packets and power cuts | 185,780 | 0 |

The script at 0a8265e lacked the steps of the finding, which were run by themselves. The load is light, about 600 requests a
second in bursts of up to 64 on one connection, so this says nothing of faults at full speed.
