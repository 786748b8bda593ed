# Independent checks of 0.4

These were made by someone who wrote none of the code, from the requirements and [the guarantees](../docs/guarantees.md). All used real processes, with stores in memory.
The machine had 32 cores and a load of 35 to 90, so no time here is a figure. Each result is the first. 085a9b93 was a release build, and later commits were debug builds unless a row says otherwise.

**No acknowledged write was lost, and no answer was wrong,** other than by bugs 1962 and 1963 before their fix.

## Finds

| Bug | Kind | State |
|---|---|---|
| [2240](bugs/2240-owner-that-reaches-no-node.md) | An owner that reached only the managers stalled readers and repair | Fixed, and checked again |
| [2241](bugs/2241-loser-of-a-race-exits.md) | A standby that had lost a race exited at the next clean stop | The same |
| [2242](bugs/2242-maintenance-blocks-a-rebuild.md) | `status` claimed a rebuild that maintenance prevented | The same |
| [2243](bugs/2243-drain-waits-for-a-dead-voter.md) | A drain and a repair waited for each other | The same |

One came from reading the code, and three from scripts that were aimed at a new rule. Unaimed random faults found none.

## The project's own checks, on 085a9b93

| Check | Result |
|---|---|
| `parvol-databases faults` | Passed, for both databases in both modes |
| `parvol-faults run` | All 66 runs of scenarios passed, and so did 32 random faults. For lack of time, the other 968 faults, the rounds of partial faults, and the waived runs of `snapshots-under-every-fault` and `random-on-etcd` were left out |
| The audit | 46 of 51 parts passed. It judged 12.1 million requests, and found no wrong answer |

| Part that failed | Why |
|---|---|
| `mixed` | A chunk had no leader for 18 s, during a move beside a node that could not call. That is [bug 1304](bugs/1304-idle-chunk-beside-a-one-way-cut.md) |
| `hot-rebuilds` | A flooded chunk's rebuild still moved after 75 s, with 7 s left. That is [bug 1303](bugs/1303-rebuild-beside-fast-disks.md) |
| `mass-failover` | `volume verify` of 400 thin chunks took over 60 s, also with `--machines vm`. Requests waited 1.4 s at most. Verifying thin chunks was known to be slow, and what the machine's load added was not measured |
| `readers` | The test was out of date: it wanted a reader to wait for a manager beside a live owner. It now demands service there, and the wait once the owner has gone |
| `recipes` | The copy of the tree that it ran from lacked a file. It says nothing of the product |

**The audit had never run the safe mode,** because its nodes shared a boot id. `--machines vm` now gives each its own. With that, `readers`, `power`, `second-faults` and `lost-machines` passed.
Its gateways could not keep their file of clients either, which went unseen until that became an error. Nobody else has reviewed these three changes to the audit.

## A recorder of its own

[independent-checks-rig.patch](independent-checks-rig.patch) has the scripts. Each machine has its own network, host name and boot id. Each sector names its write and its place.
An owner's read has one right answer, by C3. What a reader, a snapshot or a successor sees must be all that was answered before, and whole requests in their order. The checker rejected a planted stale read, torn write, gap and later write.

| Promises | Script | Commit | What held |
|---|---|---|---|
| C1 to C8, C12, C13, C21, C22 | `storm` | 085a9b93, daba6354, and two merges of the faster write path | 175 faults and 711,000 requests, in both modes, with and without TLS: kills, pauses, cuts, lost packets, empty disks, drains and five kinds of takeover |
| The same, and C20 | `storm old=1` | 085a9b93 and 0.3.0 | 56 faults among mixed versions, and an upgrade beside a dead node |
| C12, C20 | `missed_upgrade` | 085a9b93 | A node or the owner misses the upgrade. With no manager, each node then fails in turn |
| C23 | `mount_storm` | daba6354, and a merge | 46 kills, reloads and takeovers beside failed nodes and managers, under fio's own check |
| C25 | `standby_storm` | 190b13ab to ffd1f6fe | 71 faults among three hosts, with one volume and with two. No commit was lost, and no two databases answered. After a power cut another committed in 13 to 15 s |
| C21 | `groups`, `group_backups` | Just before eeb7f827 | 34 groups were each one instant, and 4 failed whole, beside failed nodes, managers, owners and commands |
| C2, C6 | `shared_reads` | Its branch | An old owner that was cut off together with a leader got no batched read |
| C3 (1590, 2161, 2162) | `replaced` | 085a9b93, a7ef9214, 1e0120ab | 60 walks of four clients, with 78 restarts of the gateway, most with another host's state |
| C6 (2023 to 2028) | `old_mount_fixes`, `twins_and_old_manager` | 085a9b93 and later | Each bug's trigger, with two mounts on one cgroup for 2024 |
| C8, C9, C16 (1962, 1963) | `old_disk` | daba6354 | Six cases of an old disk and old metadata beside an owner. One of them reads old data on 085a9b93 |
| C5, C9 (1126) | `forgotten_trust` | 2a97e106 | After a forgotten trust or vouch, the loss is named and the later writes stay |
| C11 (89) | `small_nodes` | 085a9b93 | Honest leaders with writes of 32 MiB waited 1.2 s at most once a fault had ended. No hostile node was tried |
| C13 | `moves`, `maintenance` | 2a97e106, ffd1f6fe, 190b13ab | All but bugs 2242 and 2243 |
| C15 | `errors` | e79db4ca | 63 commands each ended with JSON. Six had a vaguer or other code than the manual's |
| C1 | `trims`; the audit's `power` and `snapshot-power` | A merge of the faster write path | Files stayed whole while the mount trimmed by itself, and no power cut lost a write |
| C1 to C7 | `storm neighbours=10`, `trims_in_stalls` | f989f7ba, and a merge | 22 faults beside ten volumes that wrote flat out. A mount whose own trim had stalled still ended at a stop, a takeover and a kill |

### The last check, on a release build of 20663c95

It has rollbacks, shared reads and the faster paths. What landed later has had no independent test, among it the placing of leaders near their owners.

| Script | What held |
|---|---|
| `storm` | 53 faults, 180,000 requests and 25 takeovers, in the safe mode with TLS, and in the waived mode with the owner on a node's machine |
| `standby_storm`, `groups` | 5 faults; 15 groups that were one instant, and 4 that failed whole |
| `mount_storm` | 15 faults |
| `rollbacks` (C26) | 45 rollbacks of two volumes, most with a replica away, and 20 later backups that were restored and renamed. Only 8 are known to have been cut short, since a rollback ends so soon |

## Changed tests that the [earlier review](changed-tests-0.4/review.md) did not cover

| Test | Verdict |
|---|---|
| `the_rule_that_trusts_a_witness_is_caught` | As strict. The seeds that fail with the mistake must pass without it, under the same further plants |
| `a_voter_that_may_have_been_removed_does_not_count` | Looser, as in that review's row 6: positions are off only in the half that must fail. The missing half was run once for every such guard, and passed |
| The two guards with `NO_WATERMARKS` | The shipped rules no longer run in them. They passed when that was tried |
| `scripts/in-own-mounts` | As strict. It makes mounts private, so only the guest with systemd and the tests that ask for it have shared ones |
| The expected failure of bug 2040 | Looser. Any ratio satisfies it, even starvation. It should also demand under 2 |
| The deleted test of bug 1941, and the rewritten one of 1525 | Each bug is open, and no test shows it |
| `relays.md`, `forgotten-trusts.md`, `older-copies.md`, `snapshot-admission.md`, `replaced-clients.md`, `short-path.md` | As strict, or changed with the rule that they test. The first and the last two were compared with the code, and the others only read |

## Arguments that no fix is left

| Remainder | Verdict |
|---|---|
| A silent owner; a decision that only the metadata had; a reader whose manager is silent | True twins. A mount whose next gateway found no manager was none, and has since been fixed |
| 1462 | A twin only if the block has its earlier bytes. The rest is a cost, and three failed attempts |
| 2024 | It proves that `rmdir` cannot be refused. Holding up opens would still close it, at a cost |
| 2162 | A choice between C3, C7 and C12, and no proof |

## Leads and gaps

- Not tried on real processes: a resume from memory, bugs 1984 to 1986 and 2140 beyond the audit's `clones`, bugs 1466, 2120 and 2121, the `nbd` driver, systemd, real disks, standbys beside etcd, and the room that a clone leaves. `mass-failover` was not repeated after `volume verify` was made faster.
- A host that reaches the managers and no node keeps its volume, so its database stays down beside sound standbys. C25 says so.
- A standby whose mount fails after a planned move has released the volume, and nobody takes it back. This was read, and not run.
- A group's restore that is cut short cannot be repeated as typed. Leaving names out skips the check that they are one instant.
- If a gateway's file and the managers' copy name different writers, the copy's wins although it may be older. The other is then refused. This was read, and not run.
- A recovery can fence the live owner if an earlier timeline had an epoch of the same number. That loses nothing.
