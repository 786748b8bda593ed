# Snapshots of several volumes

## The problem
Nightly backups of a data volume and of a volume with the log restored to a PostgreSQL that would not start. Each snapshot was an instant, but not the same one.

## The rule
No change after one volume's cut may be answered before every other cut is placed. A cut already holds later changes back until its freezes are answered. So it is enough to delay the freezes until all cuts are placed.

| Question | Considered | Chosen, and why |
|---|---|---|
| Who waits for whom | Freezing file systems, which needs root on each host and does nothing for NBD clients. Gateways that call each other, which needs ports and credentials. | The manager, in the queries that each owner makes anyway. |
| When writes pause | As soon as an owner is asked. One hung owner would then pause the others, at each attempt. | Only once all have said that they are ready. |
| How a group is stored | A record of its own, with a new format and its own recovery. | It is the snapshots that have one id. They get that by being begun in one transaction. |
| A change of manager | Storing the admission, which puts etcd into the pause. | Each owner reports the hash of all placements that it was admitted with. Equal hashes prove one instant to any manager. |
| One volume | No admission, as before. | The same path. It costs one answer of the manager, and closes [bug 2121](bugs/2121-snapshot-cut-twice.md). |

## Found on the way
The manager took a snapshot itself whenever the decision rewrote the volume's record. That also happens when the record lacks an owner that the nodes have reported, and the manager would then have used that owner's epoch beside it.
It now does so only in an epoch that it has just taken.

## What is checked
The simulator takes groups, and checks each snapshot against its own volume's history. The order across volumes is checked on real processes, by a client that counts on two volumes in turn, and in the tests of `Rendezvous`.

## How long it takes
`snapshot create` took 0.05 s for two attached volumes of 64 MiB, and 0.42 s for two thin ones of 2 TiB, where one alone took 0.27 s. That is one run of a debug build, with idle volumes on a busy machine.
