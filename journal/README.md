# Journal

One page for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures here date from their decision, and many from a busy machine. [The documents](../docs/architecture.md) describe what is.

## The protocol
- [recovery.md](recovery.md): a new leader chooses a lineage, not a value for each hole.
- [space-in-the-protocol.md](space-in-the-protocol.md): a write gets a slot only when a majority has room, and what a full replica can still do.
- [look-behind.md](look-behind.md): how an entry says which earlier ones it must wait for.

## The store
- [store-layout.md](store-layout.md): an append is one synced write, and a mirrored journal follows behind.
- [contiguous-writes.md](contiguous-writes.md): batches go into the longest free runs, and wait for log appends.
- [pacing-writes.md](pacing-writes.md): pages go in portions between log appends, from huge pages; keeping hot pages apart lost.
- [paged-index.md](paged-index.md): the index is paged, so that memory, restart and a turn of the loop stay bounded at 4 TB.
- [layers.md](layers.md): a snapshot is a frozen layer of a chunk's map, and deleting it is a merge.
- [space-reuse.md](space-reuse.md): new writes go into the gaps; cleaning segments lost.
- [old-copies-of-a-disk.md](old-copies-of-a-disk.md): one proof for each disk, wherever its copies are.
- [formatting-a-device.md](formatting-a-device.md): what counts as blank, and how other contents are recognised.
- [transient-disk-errors.md](transient-disk-errors.md): which completions are submitted again, and why a failed sync is not.

## The gateway
- [overlap-tracker.md](overlap-tracker.md): one array for each chunk keeps overlapping writes in order.
- [stalled-writes.md](stalled-writes.md): cancelling writes that a full chunk refuses, so that reads and trims get past them.
- [finding-the-leader.md](finding-the-leader.md): search with probes, and keep the payloads until the leader is known.
- [lost-packets-at-the-gateway.md](lost-packets-at-the-gateway.md): a late log append is sent again on a spare connection.
- [mounting-a-volume.md](mounting-a-volume.md): from an NBD export to a file system, and databases on it.

## Speed
- [baseline.md](baseline.md): the commit that later work is measured against.
- [scattered-writes.md](scattered-writes.md): how much room a store keeps, when pages leave, and why the tail misses its goal.
- [system-calls.md](system-calls.md): sockets under epoll, disks under io_uring.
- [polling.md](polling.md): when an event loop spins, yields and sleeps.
- [hot-path.md](hot-path.md): short transfers go first, and bulk in rations.
- [head-of-line-blocking.md](head-of-line-blocking.md): keeping a lost packet or a slow replica away from log appends.
- [floor.md](floor.md): the reference that `make bench` compares a volume with, and how a run is ordered.
- [database-traces.md](database-traces.md): what PostgreSQL and MariaDB send to a volume, and how `make bench` replays it.
- [urgent-writes.md](urgent-writes.md): telling a log from pages by its behaviour and not by its size.
- [one-round-trip.md](one-round-trip.md): writing to all three replicas from the gateway, and why two round trips stay.

## Running a cluster
- [placement.md](placement.md): replicas are placed within cells of at most 32 nodes.
- [balancing-by-bytes.md](balancing-by-bytes.md): replicas move off nodes that fill up, without fighting the balance of their numbers.
- [way-out-of-a-full-cluster.md](way-out-of-a-full-cluster.md): a reserve to release, and a limit on a mount's dirty data.
- [pings.md](pings.md): when nodes ping each other, and what else a lightly loaded node should not do.
- [one-active-manager.md](one-active-manager.md): one manager acts, and every change is one transaction.
- [old-metadata.md](old-metadata.md): random identities, versions that the nodes check, and rebuilding the metadata from them.
- [tls.md](tls.md): mutual TLS below the seam, grants that nodes check alone, and what they cost.
- [health.md](health.md): one assessment of chunks and gateways decides every view of health.
- [measuring.md](measuring.md): metrics are taken on the event loop and travel in the reports that exist.

## Finding out whether it is right
- [model-check.md](model-check.md): searches and walks over the consensus code, and what they missed.
- [protocol-review.md](protocol-review.md): what an independent reading of the protocol found.
- [simulator.md](simulator.md): a whole cluster under one seed, and its bugs.
- [finite-space.md](finite-space.md): nodes that fill up in the simulator and the model, and which stalls a checker may excuse.
- [fault-tests.md](fault-tests.md): real faults on real processes, the judge of their histories, and the counts.
- [separate-machines.md](separate-machines.md): the cluster on thirty machines.
- [changed-tests.md](changed-tests.md): each test that was changed after it failed, and whether rightly.
- [audit.md](audit.md): every promise checked from outside, on one machine and on six.
