# The final record of 0.4.0

An independent check recorded what clients sent and got back while nodes failed, and judged that with a checker of its own. **It saw no lost write and no wrong answer.**
It found one stall, which is [fixed](bugs/2580-used-vouch-blocks-trust.md), and one case in which redundancy waits for an operator. It ran on release builds of 9dc65570 and 57890abb, on one machine of 32 cores at a load of 50 to 330.

## Method

```sh
journal/final-record-rig/run PARVOL PARVOL_0.3.0 SEED OUT    # as root; about seven minutes
```

[The rig](final-record-rig) runs five clusters: NBD and mounts, each in the safe mode and with `never_restored = true`, and an upgrade from 0.3.0. The seed chooses three nodes or four, and one manager or three with etcd.
Each machine has its own network namespace, host name and boot id. The disks are in memory, and lose or tear what is unsynced at a power cut.

- **The load.** Over NBD, a writer and a read-only attachment each have up to 64 overlapping requests in flight across three borders, on a plain and an encrypted volume. On a mount, a standby's command does direct, synced I/O on two volumes.
- **A round** pairs a fault with an action. A node is killed, restarted, paused, cut off (also one way), lossy, hung, emptied, restored, lost or in maintenance. Or a second node fails, all lose power, the network splits, or the managers or their metadata go.
  Meanwhile an owner or an NBD client is replaced, a mount's host fails, a group snapshot is taken, or the volumes are rolled back.
- **The upgrade** follows [the manual](../docs/upgrading.md) up, back and up again, with faults while versions are mixed, and then raises the level. Signals stand in for systemd, and a rename for `dpkg`.
- **The checker** knows the one order of changes that the promises allow, and tests each sector of each read against it. After a clean record it plants faults in copies of it. It rejected all eleven kinds, among them stale and torn reads, a fenced write, and a snapshot that is no instant.

## Counts

| Build | Seeds | Rounds | Requests | Answered changes | Takeovers: NBD, standby | Group snapshots | Rollbacks | Upgrades | Result |
|---|---|---|---|---|---|---|---|---|---|
| 9dc65570 | 1 to 4 | 681 | 4,043,382 | 1,805,587 | 330, 72 | 171 | 86 | 3 | One stall, which we ended by hand (find 1) |
| 57890abb | 5 | 109 | 805,857 | 368,206 | 54, 11 | 34 | 14 | 1 | **Failed** in two clusters (find 2) |
| 57890abb | aimed at find 1 | 104 | 1,015,175 | 432,195 | 36, 0 | | | | **Failed** in the three runs with its trigger |
| 57890abb | 5 again, with the command of find 2 | 126 | 817,671 | 368,794 | 61, 14 | 36 | 16 | 1 | Held |

The rig gained faults from seed to seed. Runs that ended on its own mistakes are left out.

## Promises

| Promise | Result | Not checked |
|---|---|---|
| C1, C2, C5: durable, never stale, never flips | Held | Real disks |
| C3: order, and replaced NBD clients | Held | `--shared`, clients without a name, Unix sockets |
| C4: atomic | Held | Changes over 512 KiB |
| C6: one writer | Held. None of about 35,000 requests sent after a takeover was served, and no old mount's user ran after its successor began | Plain mounts, resizes, the kernel's NBD driver |
| C7: stall or serve | Held. Beside one failed node the bound was 10 s | `--io-timeout`, slow disks |
| C8: time decides nothing | Held for kills, pauses and cuts | **Machines resumed from memory,** wrong clocks |
| C9: old and empty disks | No wrong answer. **Trust in advance failed** (find 1) | Copies beside their originals, two old disks |
| C12: no control plane | Held | |
| C13: redundancy returns | **Not after a trust** (find 2). Held otherwise | Racks |
| C16: bad metadata | Held for `manager recover` under load | Old or damaged metadata |
| C18: health | Held in one case: never ok with one node up | The rest |
| C19, C20: upgrades | Held | Older releases, the package and its units |
| C21: snapshots and groups | Held | Backups, clones |
| C22: readers | Held | |
| C23: a mount outlives its gateway | Held | |
| C25: standbys | Held. They took over in 11 to 20 s | A real database |
| C26: rollback | Held | |
| C27: encryption | Held. Stores, metadata and logs had no plain text and no key | The wire, the data key, `rekey` |
| Maintenance rebuilds nothing | Held | That stopping pauses no request |
| C10, C11, C14, C15, C17, C24, and the brief's speed and scale | Not checked | |

## Finds

1. **A vouch that had served kept a node from being trusted in advance,** and `status` said that its sound disk lacked writes ([bug 2580](bugs/2580-used-vouch-blocks-trust.md)). It showed in 3 runs of 3, and in none of 3 without the earlier vouch.
   To repeat it, run the part `nbd-waived` with seed 2, `LASTS=45` and `ROUNDS="second fault+none,second fault+none,one stays off and one is late+none"`. **This record has not been repeated on a build with the fix,** or with any later change.
2. **After a trust, a rebuild can wait for an operator.** A node that was away past `repair_wait` keeps its replaced replicas until `node discard-lost-writes`, also if the trust was automatic. If another of four nodes is then lost, those chunks stay on two copies.
   [The manual](../docs/operate.md#a-node-restarted-while-another-is-down) says so, and the limits of C13 at that build did not. The rig now runs that command when `status` gives it. Nobody else has reviewed that change.

## Leads

- A mount whose gateway is stopped with SIGSTOP stalls for as long as that lasts. The nodes still hear the mount, so no standby takes over, and `status` says to check that it reaches the managers. We watched that for 43 s.
- While a rebuild waits as in find 2, the line of `status` about repair says to start or add a node. Only another line names the command.
