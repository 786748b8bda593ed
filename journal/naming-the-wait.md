# Naming the wait for a third voter

## The problem
Every start makes a node's replicas untrusted. So if one machine does not boot after a shutdown, all its chunks wait. `status` gave a sentence for each set
of nodes, showed four of them, and advised `node trust` for two nodes in each. A node with 400 replicas shares them with up to 400 different pairs.

## Options
| Option | Verdict |
|---|---|
| `--without N` trusts every peer of N | Rejected. It also trusts nodes whose chunks serve, and each trust is a chance to be wrong. |
| A new route that trusts them in one transaction | Rejected. A transaction is limited in size, and the route would need its own guard against late requests. |
| **`status` lists who waits for whom, and the command trusts those nodes one by one** | Chosen. The advice and the command come from one function, a script can see the list first, and an interrupted command can be run again. |
| `parvol dev` trusts its own nodes when one cannot start | Rejected. Its disks can be restored like any others. It prints the advice, and does not wait for its volume, since the command needs `client.toml`. |

A chunk can also wait for a node that reports: one that is full, or that reaches no peer. Both read "waiting for a leader to be elected" before, and are now named.
A third node with a hung disk still reads so, because no report tells the manager of it.

A waiting attachment asks the manager for the cause every 2 s. The gateway could guess it from the refusals, but it cannot tell a dead node from one that only it does not reach.

## How long an attached volume waits
Three nodes of `parvol dev` on tmpfs, in the test profile, on 32 cores with a load average of about 50. Node 2 is dead, and one of the others is disturbed. A read and a write
to every chunk are sent at that moment. The time runs from the node's return to the last answer, and every read was checked. Each cell has the range of four trials.

| The second node | 12 chunks | 200 chunks |
|---|---|---|
| is stopped and started at once | 1.03 to 1.11 s | 1.18 to 1.32 s |
| is killed and started at once | 1.02 to 1.10 s | 1.15 to 1.21 s |
| is killed, and started after 10 s | 0.36 to 0.66 s | 0.50 to 0.83 s |
| is paused for 3 s | 0.38 to 0.61 s | 0.44 to 0.77 s |
| is paused for 10 s | 0.25 to 0.60 s | 0.56 to 0.81 s |

The goal was 5 s. The first two rows are mostly the second for which the gateway waits before it vouches.

## A database that starts just before its mount
`mount` refuses a directory that holds files, also if they appeared after it was started. Accepting such young files would hide writes that a database has synced.
Moving them onto the volume would leave its open descriptors on the old disk. So the refusal stays, and the unit's `Type=notify` keeps the database from starting early.
