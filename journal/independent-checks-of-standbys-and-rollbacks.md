# Independent checks of standbys and rollbacks

These ran on the unchanged release build of af0d4744, or of the commit that a row names, as separate processes. Each machine was a network namespace with its own boot id, on one host with a load of 50 to 75 on 32 cores.
`never_restored` chose the mode. The scripts share no code with the product, and are not in the repository. No commit was lost, no read was wrong, and no two databases answered.

## Found

| Promise | Trigger | Result | Cause, from reading the code |
|---|---|---|---|
| The old host takes back a volume that a [move](../docs/standby.md#a-planned-move) has left free | A snapshot between the release and the target's claim | No database ran for the 60 s that were watched, in 2 of 2 runs. Without snapshots, 20 of 20 moves ended well | The snapshot takes an epoch. The manager then drops the move, and the old host takes that epoch for another owner's |
| C24 | Six clones of 200 MiB at once, on nodes of 1 GiB | The nodes filled and another volume's writes stalled, in 2 of 2 runs. Started 8 s apart, they stopped at 70% | Each copy allows itself half of the spare room for 2 s |
| The advice of `status` | An interrupted rollback | Its first sentence advises `--force` or `volume detach`, which are both refused | The rollback counts as a silent owner |

## Held

Each ran in both modes, unless it names one.

| Subject | Run |
|---|---|
| C25 | 96 faults among three hosts, with 39,342 commits of a small recording database on one volume or two: cuts, pauses, kills, lost machines, moves, a deposed manager beside the old owner, and hosts that also hold a node, a manager and etcd |
| C1 to C4, C21, C26 | 284 rollbacks, 319 groups, 48 renames and 150 clones and restores under pipelined load and 188 faults. Each read was compared with a model |
| C21 | 511 groups of three volumes on three hosts, under 367 pauses, cuts and kills of owners and the manager |
| C26 | 7 rollbacks that the death of the manager and the command interrupted, with the metadata kept, lost or old. In the safe mode: full nodes, 256 snapshots, names that are used again, and a reader that has no manager |
| Shared reads | 44 rounds in which an owner reached only the deposed leader of one chunk |
| Power cuts that lose the drives' caches | The audit's `power` and `snapshot-power`, and in the waived mode `readers` |
| Maintenance | In the waived mode: no rebuild until its end, also under a new manager, and repair beside three nodes in maintenance |
| Near leaders | They followed the owner, and left a node that was in maintenance or out of its reach. After such a cut they returned in 50 to 100 s, where the script had allowed 40 s. Only TCP's handshakes were delayed |
| Encryption, on 3c1ad126 | 54 rollbacks under 36 faults, and in the safe mode 10 faults among standbys. In that mode too, wrong keys were refused, a `rekey` outlasted a rollback and a recovery, and no store, backup, log or metadata had the plain text or a user's key. The search found the plain text of an unencrypted volume |

The checkers of standbys, rollbacks and groups each rejected a planted violation.

`power` failed in one of five runs. `status` asked for `--accept-loss`, as it is documented to after a torn write, and the part expects plain `node trust` to do. That a write was torn is inferred.
The three later runs in the waived mode would have followed that advice, and were not given it.

## Not checked

- TLS, the `nbd` driver, systemd, a real database, and machines that are really resumed. Outside the audit, a lost machine kept all that it had written.
- A standby that starts on a free volume just as a snapshot is taken. By the code, it exits with 1.
- A clone that begins while a node is down, and clones while no manager answers, when an allowance lasts for 60 s.
- A mount whose gateway is paused keeps its volume, so its database cannot commit and no standby takes over. This was seen for 30 s.
