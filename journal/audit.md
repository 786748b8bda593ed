# An independent audit

The fault tests were written with the system, and may share its blind spots. So the promises were listed again from the
documents, and checked with [a recorder and a checker](../audit/README.md) that were written without reading the
implementation or its tests. Code was read only to diagnose the finding and to plant a fault, after the checker was done.

## The promises, and how each was tried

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

## Why a pass means something

Each sector names its write and its place, and every byte read is compared. For each lane the checker keeps all states that
some order of whole requests allows, given the clock, the order on each wire and the order of owners. It fails when none is left.

- It rejects 13 planted violations, and accepts a twin of each that differs in the last request.
- On 3,000 random histories of six requests it agrees with a search of every order.
- A build whose writes lacked `RWF_DSYNC` failed at the first power cut: the volume never served again.
- It found the loss of data below.

Shutting a file system down, and the power cut of the separate machines, both keep direct writes, so neither can show a
missing sync. On one machine each node therefore runs on nbdkit's write-back cache, which is killed.

## Findings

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

## Counts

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
