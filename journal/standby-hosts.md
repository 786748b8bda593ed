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

## The time to the first commit
PostgreSQL 15 took single-row inserts on a volume of 200 chunks, with TLS, in the safe mode. The owner's processes were frozen, which closes no connection. All ran on one machine at a load of 40 to 60, in the tests' build.
Every acknowledged row was there in each run.

| What froze | At first | With the nodes' ages | Trusting them over a stale report |
|---|---|---|---|
| The database's host | 14.2 s | 13.3 to 13.6 s, 3 runs | 12.9 to 13.7 s, 6 runs |
| Also a node and the active manager | 18.0 s | 14.6 to 17.5 s, 6 runs | 13.6 to 14.9 s, 6 runs |
| Also one of three members of etcd | not run | 15.2 to 17.7 s, 3 runs | 14.1 to 14.8 s in 5 runs, and 17.3 s in one |

Of that, 5 s is the silence, 7 s the lease, 1 s the fence's wait for a silent node, and under 1 s the mount and PostgreSQL's recovery. The run of 17.3 s was decided after 8.6 s. It was not traced; etcd's leader may have been the member that froze.

A new manager used to listen for 4 s before it called an owner gone, and the nodes find it only after 3 to 4 s. Shortening that watch would have taken away an owner's time to reconnect after an outage of the whole cluster.
Instead, nodes list the owners that fell silent within the last 10 s, with their ages. After a longer outage none is listed, and the watch applies.

The first form of that often did nothing. A node's first report to the new manager was made before the death, had waited 3 s for the old one, and named the owner as running.

Counting the lease from the owner's last word, and not from the fence, would save 5 s more. It was not built: the owner can renew its lease between the last report and the fence, and C6 would then rest on the nodes' reports.
