# Standby hosts

## The problem
When a database's host died, nothing acted. The manual's steps left 38 s without commits. A watcher that a user wrote took 13.7 s, and was unsafe, since silence towards the managers is not death.

## Who decides

| Option | |
|---|---|
| The standby reads the owner's silence, and runs `--force` | A standby that is paused between the two fences an owner that has come back |
| The manager assigns the volume to a standby | The assignment must be stored, and withdrawn if that standby dies too |
| **The standby attaches on a condition** | Chosen. The manager checks the epoch and the silence in the decision that gives out the next epoch. Of two standbys one finds the epoch changed. Nothing is stored, so it needs no level |

"No node hears the owner" was not enough. With the manager and one node on one side of a partition, the other two count as down, and the owner works on with them. So a majority of every chunk must report, and must have for a while.

## What waits

| Option | |
|---|---|
| The mount waits before it attaches, and runs itself again after a loss | It would keep its process's identity, by which a takeover recognises its own earlier request and skips the lease. Two volumes need two mounts anyway |
| **A process that starts ordinary mounts, and then the command** | Chosen. Fencing is untouched: each mount gets the command's cgroup as any `--cgroup` |

With two volumes, the one whose name sorts first is attached alone, so that two standbys cannot take one each. The other follows at once, so both leases are outlasted together.

## A volume with no owner
A clean stop must wake nobody, but the first start and a reboot must start the database. So a standby takes a free volume only at its own start. The price is that restarting any standby starts a database that was stopped on purpose.

A planned move is a request that lapses after 2 s, as a plain mount's release is. If its sender is interrupted after the owner has stopped, that owner takes the volume back.

## The units
Tying Debian's unit to a mount that is still "activating" would hold up the boot for as long as the host stands by, and nothing would start the database again after a second takeover. The mount would also be plain until the drop-in ran, when no standby could replace it.
So the shipped units run the database as the mount's command. That gives up the sandboxing of Debian's unit for MariaDB.
