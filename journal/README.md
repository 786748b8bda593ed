# Journal

One page for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.
Figures here date from their decision, and many from a busy machine. [The documents](../docs/internals/architecture.md) describe what is.

## The code
- [names-and-layout.md](names-and-layout.md): standard terms in place of private ones, and the old names that older pages use.
- [debian-package.md](debian-package.md): the package starts and stops nothing, and a disk is given to it by its serial number.
- [tested-recipes.md](tested-recipes.md): the manual has only the cures, and a script beside the tests causes the faults.
- [running-tests.md](running-tests.md): one build, a process for each test, and clusters in memory.

## The protocol
- [recovery.md](recovery.md): a new leader chooses a lineage, not a value for each hole.
- [space-in-the-protocol.md](space-in-the-protocol.md): a write gets a slot only when a majority has room, and what a full replica can still do.
- [standby-room.md](standby-room.md): what a full node keeps so that it can stand in, and why no bound on writes ends every such stall.
- [restored-disks.md](restored-disks.md): only a process that has run without a break counts, unless the owner vouches for it.
- [evidence-of-a-restore.md](evidence-of-a-restore.md): how nodes show a gateway or a manager that it was restored, where a partition shows nothing.
- [roll-calls.md](roll-calls.md): why elections and fences ask all three replicas, and how forked logs are repaired.
- [witnesses.md](witnesses.md): how two of three witnesses prevent a fork, without waiting for the slower follower.
- [pledges.md](pledges.md): the owner agreed to a slot in its request. That saved the witnesses' round trip but weakened C8, so it is only a patch.
- [wait-for-witnesses.md](wait-for-witnesses.md): why an append waited 400 µs for its witnesses under load; it now passes the pages on each loop, and the owner is not asked about those.
- [round-trip.md](round-trip.md): three ways to save the witnesses' round trip; two lose a write, and one is safe in a model.
- [shared-reads.md](shared-reads.md): one round confirms all the reads that an owner sends together.
- [verify-digests.md](verify-digests.md): `volume verify` off the event loop, at the cost of what is written.
- [ending-a-fork.md](ending-a-fork.md): why the branches of a fork are joined, and not [prevented](two-echoes.patch).
- [deleting-the-fork-repair.md](deleting-the-fork-repair.md): a fork that remains is kept and named, and not joined.
- [two-restored-disks.md](two-restored-disks.md): the simulator lets two disks of a chunk forget at once, and the model does not.
- [full-rounds.md](full-rounds.md): why a gateway on a voter's machine waits for all three replicas, and what that costs.
- [waiver.md](waiver.md): which machines need no witness against a resume, and where their signals are read.
- [trust-in-advance.md](trust-in-advance.md): `never_restored` stands for `node trust`, and how often a power cut still needs a person.
- [applied-marks.md](applied-marks.md): the store records which entries it has applied, in place of guessing that from stamps.
- [restore-review.md](restore-review.md): an independent review of the rule for restored disks, and why a manager stores each vouch's term.
- [watermarks.md](watermarks.md): an owner hands on which writes were answered, and when a manager calls an owner gone.
- [positions-of-disks.md](positions-of-disks.md): peers and the manager store how far each disk had got, and the manager stores a trust's period before the word.
- [look-behind.md](look-behind.md): how an entry says which earlier ones it must wait for.
- [snapshots.md](snapshots.md): a layer is named by the slot of its freeze, and the owner cuts each chunk without waiting for the others.

## The store
- [store-layout.md](store-layout.md): an append is one synced write, and a mirrored journal follows behind.
- [contiguous-writes.md](contiguous-writes.md): batches go into the longest free runs, and wait for log appends.
- [pacing-writes.md](pacing-writes.md): pages go in portions between log appends, from huge pages; keeping hot pages apart lost.
- [writing-in-pauses.md](writing-in-pauses.md): bulk goes in the pauses of a regular log; what makes the log's tail, and what did not speed up pages.
- [pacing-bursts.md](pacing-bursts.md): one append by stage; bursts of pages stay in portions; the distance left to each goal for speed.
- [stored-formats.md](stored-formats.md): each format is a table apart from the types in memory, and each release leaves images.
- [rolling-upgrades.md](rolling-upgrades.md): one level gates every new message and format, and a patch plays the next release.
- [paged-index.md](paged-index.md): the index is paged, so that memory, restart and a turn of the loop stay bounded at 4 TB.
- [snapshot-groups.md](snapshot-groups.md): owners place their cuts, and a manager admits them together.
- [rollback.md](rollback.md): a rollback empties the layers above a snapshot, and to a resync is a write.
- [encryption.md](encryption.md): AES-XTS in the volume library, with a wrapped key in the metadata and zeroes as holes.
- [room-for-copies.md](room-for-copies.md): a clone or a restore keeps itself below 80% of each node.
- [layers.md](layers.md): a snapshot is a frozen layer of a chunk's map, and deleting it is a merge.
- [space-reuse.md](space-reuse.md): new writes go into the gaps; cleaning segments lost.
- [old-copies-of-a-disk.md](old-copies-of-a-disk.md): one proof for each disk, wherever its copies are.
- [formatting-a-device.md](formatting-a-device.md): what counts as blank, and how other contents are recognised.
- [transient-disk-errors.md](transient-disk-errors.md): which completions are submitted again, and why a failed sync is not.

## The node
- [naming-the-wait.md](naming-the-wait.md): one sentence and one command for all the chunks that wait for a node.
- [many-disks.md](many-disks.md): a server runs each disk as a node, with its own thread and connections.
- [node-components.md](node-components.md): health, scheduling, space and resync each own their state, and the whole is checked after each step.

## The gateway
- [overlap-tracker.md](overlap-tracker.md): one array for each chunk keeps overlapping writes in order.
- [stalled-writes.md](stalled-writes.md): cancelling writes that a full chunk refuses, so that reads and trims get past them.
- [finding-the-leader.md](finding-the-leader.md): search with probes, and keep the payloads until the leader is known.
- [lost-packets-at-the-gateway.md](lost-packets-at-the-gateway.md): a late log append is sent again on a spare connection.
- [one-writer.md](one-writer.md): one NBD connection writes at a time, since the kernel keeps no order across sockets.
- [gateway-library.md](gateway-library.md): the gateway owns the volume and the loop, and lends the volume to a front end.
- [mounting-a-volume.md](mounting-a-volume.md): from an NBD export to a file system, and databases on it.
- [stopping-the-old-host.md](stopping-the-old-host.md): a mount freezes the cgroups that it was given, and one that has none is asked to release its volume.
- [kubernetes.md](kubernetes.md): the CSI driver, credentials for hosts, and a format that can be killed.
- [command-within-its-mounts.md](command-within-its-mounts.md): a command's first process holds its volumes open, and a standby's tenure has five phases.
- [standby-hosts.md](standby-hosts.md): a standby attaches on a condition that the manager checks, and starts ordinary mounts.
- [maintenance.md](maintenance.md): maintenance ends by the wall clock, and the managers' addresses are stored so that a dead one is missed.
- [trimming-mounts.md](trimming-mounts.md): a mount trims by itself, in short steps; why a loop device's trims cannot be kept from in front of the log.
- [kernel-nbd-socket.md](kernel-nbd-socket.md): a mount through the NBD driver outlives its gateway, without a reconnection.
- [online-growth.md](online-growth.md): how a device and its file system follow their volume's size.
- [resume.md](resume.md): how a host recognises its own dead attachment.
- [fuse-front-end.md](fuse-front-end.md): the gateway serves FUSE itself, and what a database gains from each setting of its device.
- [log-through-a-mount.md](log-through-a-mount.md): the hops of an append through a mount, earlier workers, and ten options that did not shorten its tail.
- [appends-pass-pages.md](appends-pass-pages.md): a trace of the slow appends through a mount; a log that was taken for pages, reading ahead of the pages, and workers that sleep.
- [tail-of-a-mount.md](tail-of-a-mount.md): what TLS, the mount and 200 chunks each add to the log's p99; a slow start and waits for cores make the tail, and no option shortened it.
- [database-speed.md](database-speed.md): where a database waits on a mount, hop by hop, and the three changes that shortened it.
- [commit-path.md](commit-path.md): one commit traced through the kernel and the disk, the roofline, and seven options.
- [where-the-time-goes.md](where-the-time-goes.md): the main job beside the limits of the hardware, by phase and by kind of work, on one machine and in a fleet.
- [slowest-appends.md](slowest-appends.md): the tail of `steady` hop by hop; each rule of pacing switched off; overlapping the sync of pages.
- [outliving-the-gateway.md](outliving-the-gateway.md): a mount restarts its gateway, and unanswered requests wait in shared memory.
- [losing-a-mount.md](losing-a-mount.md): a fenced mount shuts its file system down and kills its writers; a takeover begins with a trial mount.
- [impossible-at-the-edges.md](impossible-at-the-edges.md): the wrong answers that no mount or NBD gateway can prevent, with proofs.

## Copies of a volume
- [key-records.md](key-records.md): where a repository keeps wrapped keys.
- [backup-format.md](backup-format.md): packs and an index for each GiB, and how deleting is safe beside a running backup without locks or clocks.
- [readers.md](readers.md): a reader beside the owner repeats a read until its halves fit, and waits for nobody.
- [filling-a-volume.md](filling-a-volume.md): one resumable way to fill a new volume, and how a salvage reads a replica that has no majority.

## Speed
- [baseline.md](baseline.md): the commit that later work is measured against.
- [figures-of-0.1.md](figures-of-0.1.md): what was measured before 0.1.0, with Ceph, full nodes, slow replicas and lost packets.
- [figures-of-0.2.md](figures-of-0.2.md): every run of 0.2, beside 0.1.0.
- [figures-of-0.5.md](figures-of-0.5.md): a mount of 0.5 beside 0.4.0, in both modes, and what stands in the way of each goal.
- [figures-of-0.4.md](figures-of-0.4.md): both modes of 0.4 beside 0.3.0, Ceph and the first version, and what encryption costs.
- [six-hundred-nodes.md](six-hundred-nodes.md): fitting 600 nodes on one machine again, and killing one server of 4,000 replicas.
- [figures-of-scale.md](figures-of-scale.md): 600 nodes on one machine, 160,000 simulated chunks, and thirty machines, all of earlier versions.
- [speed-suspects.md](speed-suspects.md): where the remaining time may go, by reading alone.
- [scattered-writes.md](scattered-writes.md): how much room a store keeps, when pages leave, and why the tail misses its goal.
- [system-calls.md](system-calls.md): sockets under epoll, disks under io_uring.
- [polling.md](polling.md): when an event loop spins, yields and sleeps.
- [hot-path.md](hot-path.md): short transfers go first, and bulk in rations.
- [worker-threads.md](worker-threads.md): a connection that carries a stream of bulk moves to a thread of its own, and back.
- [payloads-off-the-loop.md](payloads-off-the-loop.md): workers hash, copy and check bulk, and poll only for one connection.
- [cost-of-peers.md](cost-of-peers.md): what a write costs among 30 nodes; fewer challenges and pings, and why messages cannot share a send.
- [urgent-first.md](urgent-first.md): letting an append pass the pages in a node's step gained nothing; mimalloc under 100 volumes.
- [kernel-threads.md](kernel-threads.md): an overloaded gateway reads and answers the kernel on other threads, for a fifth more pages; neither they, nor three loops for a disk, nor pinning shorten the log's tail.
- [throughput-of-many-chunks.md](throughput-of-many-chunks.md): the nodes' loops limit a mount, not the disks; workers, pacing, mimalloc and compiler settings gained too little.
- [short-path.md](short-path.md): a write's instructions, change by change; 100 volumes on three disks; the profile-guided build.
- [work-per-page.md](work-per-page.md): rings in place of trees; what allocators, shared challenges and thirty peers cost.
- [transport.md](transport.md): nodes and clients pull whole, verified frames, wherever the bytes are moved.
- [head-of-line-blocking.md](head-of-line-blocking.md): keeping a lost packet or a slow replica away from log appends, and what out-of-order acks gain.
- [measuring-trouble.md](measuring-trouble.md): the log's tail beside neighbours, rebuilds and slow nodes: the method, and where it started.
- [floor.md](floor.md): the reference that `make bench` compares a volume with, and how a run is ordered.
- [database-traces.md](database-traces.md): what PostgreSQL and MariaDB send to a volume, and how `make bench` replays it.
- [fair-scheduler.md](fair-scheduler.md): one scheduler for each disk, which admits at the leader and slows whoever delays a log.
- [pacing-resyncs.md](pacing-resyncs.md): rebuilds follow one steered rate with a floor, at both ends; a lower fixed rate alone gained little.
- [volume-limits.md](volume-limits.md): a token bucket in the gateway, whose debt never delays the log.
- [urgent-writes.md](urgent-writes.md): telling a log from pages by its behaviour and not by its size.
- [one-round-trip.md](one-round-trip.md): writing to all three replicas from the gateway, and why two round trips stay.

## Running a cluster
- [placement.md](placement.md): replicas are placed within cells of at most 32 nodes.
- [sets.md](sets.md): keeping a volume on eight triples of nodes saved a fifth of the packets and no time, so it is only a patch.
- [near-leaders.md](near-leaders.md): an owner measures which nodes are near, and those lead.
- [managers-at-scale.md](managers-at-scale.md): real managers under a simulated fleet, and how their work came to follow what changed.
- [manager-traffic.md](manager-traffic.md): fewer and shorter requests to the managers, and what each one costs.
- [balancing-by-bytes.md](balancing-by-bytes.md): replicas move off nodes that fill up, without fighting the balance of their numbers.
- [way-out-of-a-full-cluster.md](way-out-of-a-full-cluster.md): a reserve to release, and a limit on a mount's dirty data.
- [pings.md](pings.md): when nodes ping each other, and what else a lightly loaded node should not do.
- [grades.md](grades.md): how a node finds that it is slower than its peers, and why a pause still costs 400 ms.
- [one-active-manager.md](one-active-manager.md): one manager acts, and every change is one transaction.
- [old-metadata.md](old-metadata.md): random identities, versions that the nodes check, and rebuilding the metadata from them.
- [names-and-identities.md](names-and-identities.md): what ties each stored name to its volume, and why a deletion waits for silent nodes.
- [tls.md](tls.md): mutual TLS below the seam, grants that nodes check alone, and what they cost.
- [api-for-scripts.md](api-for-scripts.md): the manager fences an owner itself, a standby redirects, and one layer makes every error JSON.
- [guards.md](guards.md): `ok-to-stop` believes only reports that follow the question, and used space is a running count.
- [audit-log.md](audit-log.md): an event is one more record in its change's transaction, in a ring for each kind.
- [revocation.md](revocation.md): a list that nodes store, one verifier for every door, and when a renewed credential is believed.
- [health.md](health.md): one assessment of chunks and gateways decides every view of health.
- [measuring.md](measuring.md): metrics are taken on the event loop and travel in the reports that exist.

## Finding out whether it is right
- [model-check.md](model-check.md): searches and walks over the consensus code, and what they missed.
- [second-review.md](second-review.md): an independent review of eras, mounts, the one NBD writer, many disks and worker threads.
- [protocol-review.md](protocol-review.md): what an independent reading of the protocol found.
- [reading-the-manual.md](reading-the-manual.md): what an independent reading of the manual, without the code, could not follow.
- [following-the-manual.md](following-the-manual.md): the manual followed under systemd, and an independent audit of encryption.
- [simulator.md](simulator.md): a whole cluster under one seed, and its bugs.
- [tests-and-luck.md](tests-and-luck.md): seeds for scenarios, and recorded stalls.
- [finite-space.md](finite-space.md): nodes that fill up in the simulator and the model, and which stalls a checker may excuse.
- [fault-tests.md](fault-tests.md): real faults on real processes, the judge of their histories, and the counts.
- [overload.md](overload.md): a queue is not a loss. Where it should stand, what may be repeated, and what still causes elections.
- [starved-gateways.md](starved-gateways.md): timeouts that stretch when every node is late, and a bound on path checks that gained nothing.
- [separate-machines.md](separate-machines.md): the cluster on thirty machines, and through power cuts.
- [checks-after-0.2.md](checks-after-0.2.md): the checks and the cost of the first fixes to 0.2.0.
- [limits-of-0.2.md](limits-of-0.2.md): what became of each limit of 0.2.0 that admits a loss or a wrong answer.
- [impossible.md](impossible.md): the limits that no fix can close, each with its proof.
- [review-of-proofs.md](review-of-proofs.md): an independent review of those proofs, and of changed tests.
- [second-review-of-tests.md](second-review-of-tests.md): a second independent review of changed tests, and which of them were made strict again.
- [checks-with-stricter-limits.md](checks-with-stricter-limits.md): what the fault runner and the audit found once they failed on waits of seconds.
- [final-check-of-0.3.md](final-check-of-0.3.md): the first result of each long check on 0.3.0, and what its fixes cost.
- [independent-tests-of-0.5.md](independent-tests-of-0.5.md): what each set of independent tests has found, and the leads that are left.
- [final-check-of-0.4.md](final-check-of-0.4.md): the first result of each long check on 0.4.0, and what the independent tests found.
- [final-record-of-0.4.md](final-record-of-0.4.md): an independent record of 0.4.0 under faults, through NBD, mounts and an upgrade, and its rig.
- [checks-with-standby-room.md](checks-with-standby-room.md): the scripts of the bugs of 0.2.0, wider rounds of faults, and what standby room cost.
- [changed-tests.md](changed-tests.md): each test that was changed after it failed, and whether rightly.
- [changed-tests-0.4/](changed-tests-0.4): the same for 0.4, with an [independent review](changed-tests-0.4/review.md).
  Its pages: [applied-marks](changed-tests-0.4/applied-marks.md), [audit](changed-tests-0.4/audit.md), [backlog-reads](changed-tests-0.4/backlog-reads.md), [batch-headers](changed-tests-0.4/batch-headers.md), [both-modes](changed-tests-0.4/both-modes.md), [claims-of-space](changed-tests-0.4/claims-of-space.md), [excuses-of-0.3](changed-tests-0.4/excuses-of-0.3.md), [forgotten-trusts](changed-tests-0.4/forgotten-trusts.md), [fork-repair](changed-tests-0.4/fork-repair.md), [level-1](changed-tests-0.4/level-1.md), [objections](changed-tests-0.4/objections.md), [older-copies](changed-tests-0.4/older-copies.md), [relays](changed-tests-0.4/relays.md), [replaced-clients](changed-tests-0.4/replaced-clients.md), [seeds-and-levels](changed-tests-0.4/seeds-and-levels.md), [short-path](changed-tests-0.4/short-path.md), [snapshot-admission](changed-tests-0.4/snapshot-admission.md), [takeovers-from-mounts](changed-tests-0.4/takeovers-from-mounts.md), [watermarks](changed-tests-0.4/watermarks.md), [witnesses](changed-tests-0.4/witnesses.md).
- [independent-checks-of-0.4.md](independent-checks-of-0.4.md): recorded loads, the long checks' first results, and a review of later changed tests.
- [independent-checks-of-standbys-and-rollbacks.md](independent-checks-of-standbys-and-rollbacks.md): recorded loads on standbys, groups, rollbacks, clones and shared reads.
- [independent-checks-of-trust-and-writes.md](independent-checks-of-trust-and-writes.md): two losses, through trust in advance and a killed format, and a review of changed tests.
- [independent-checks-of-pledges.md](independent-checks-of-pledges.md): recorded loads on pledges, a mount's order and nearly full nodes, and a review of changed tests.
- [first-long-checks-of-0.4.md](first-long-checks-of-0.4.md): the first run of the faults and the audit on 0.4, and what the model check and the soak cost.
- [unchecked-in-0.4.md](unchecked-in-0.4.md): what is left to try, and which checks have not run.
- [audit.md](audit.md): every promise checked from outside, on one machine and on six.

## Bugs
One page for each: how it showed, its cause, its fix and its test. Numbers 1 to 43 come from the independent reviews of 161ab0e, and the rest were found during or after
their fixes. Numbers 64 and 85 were duplicates.

- [01](bugs/01-dead-clients-write.md): A dead client's old write was applied over its successor's.
- [02](bugs/02-forgotten-term.md): A forgotten term stopped a chunk for good.
- [03](bugs/03-write-on-one-disk.md): Cutting a copy short left an acknowledged write on one disk.
- [04](bugs/04-taken-for-full.md): A node with room was taken for full.
- [05](bugs/05-keyed-checksums.md): Blocks that end with their own CRC all had one checksum.
- [06](bugs/06-waiting-clones.md): A waiting clone replaced the running node.
- [07](bugs/07-late-requests.md): A late copy of a request changed something else than its sender meant.
- [08](bugs/08-rebuild-on-the-same-node.md): A rebuild onto the same node could stop a chunk for good.
- [09](bugs/09-majority-on-one-host.md): One host held a chunk's majority, and `status` said ok.
- [10](bugs/10-stopping-a-mount-as-a-service.md): Stopping a mount as a service lost closed files, and exited with 0.
- [11](bugs/11-verify-skips-a-voter.md): `volume verify` said equal while a replica differed.
- [12](bugs/12-abandoned-takeover.md): An abandoned takeover recorded no owner while the old one still wrote.
- [13](bugs/13-journal-overrun.md): Changes without a payload overran the journal.
- [14](bugs/14-border-commands.md): One command made a volume impossible to attach.
- [15](bugs/15-signatures.md): A client's bytes passed for a RAID or LUKS header.
- [16](bugs/16-writes-past-the-end.md): A client could write past the end of its volume.
- [17](bugs/17-one-client-floods-the-manager.md): One client locked everybody out of the manager.
- [18](bugs/18-unanswered-decisions.md): Overtaken decisions leaked a leader's memory.
- [19a](bugs/19a-what-nodes-and-fenced-owners-may-do.md): Fenced owners, nodes and local users could do more than the threat model said.
- [19b](bugs/19b-stolen-key-outlasts-a-new-authority.md): A stolen key outlasted a new authority.
- [20](bugs/20-restart-fills-a-store.md): A clean restart filled a half-empty store.
- [21](bugs/21-index-livelock.md): The index livelocked under a trim and reads, and compaction looped on an unreadable page.
- [22](bugs/22-no-space.md): A store that was copied died on a full file system, and could not restart.
- [23](bugs/23-manager-after-a-full-file-system.md): One ENOSPC disabled the manager until someone restarted it.
- [24](bugs/24-leader-that-cannot-serve.md): A leader that answers pings but cannot serve keeps its chunks.
- [25a](bugs/25a-hand-over-to-a-mute-follower.md): A leader hands over again and again to a follower that cannot answer.
- [25b](bugs/25b-incomplete-leader-of-four.md): An incomplete leader of four voters never gave way.
- [26](bugs/26-writes-starve-other-work.md): Writes starve copies, and one volume's log appends starve the others.
- [27](bugs/27-elections-on-slow-disks.md): Elections never end on slow disks.
- [28](bugs/28-node-that-reports-and-does-no-work.md): A node that reported but was of no use was never named or replaced.
- [29](bugs/29-copy-starts-again.md): A copy starts again from nothing after each pause.
- [30](bugs/30-election-storm.md): A node with 16,000 replicas started an election storm that never ended.
- [31](bugs/31-timed-out-cross-chunk-write.md): One timed-out write across a border failed every write to the healthy chunk.
- [32](bugs/32-outage-ends-an-nbd-connection.md): A network outage of 20 s ended an NBD client's connection.
- [33](bugs/33-stalled-short-trims.md): A dead client's short trims blocked the trim that would free the cluster.
- [34](bugs/34-fenced-gateway-never-answers.md): A fenced gateway never answered once the replicas had moved.
- [35](bugs/35-recovery-and-wrong-managers.md): A recovered record never healed, a restart under old metadata cost a vote, and nodes stayed with the wrong manager.
- [36a](bugs/36a-failing-walks.md): Five of the model's walks failed.
- [36b](bugs/36b-stalls-in-the-simulator.md): Stalls in the simulator.
- [36c](bugs/36c-slow-round-of-make-faults.md): One round of `make faults` failed on an overloaded machine.
- [37](bugs/37-misleading-health.md): Health misled in four ways.
- [38a](bugs/38a-renewed-gateway-cannot-release.md): A renewed gateway could not release its volume.
- [38b](bugs/38b-credentials-that-expire-unannounced.md): The credentials of etcd and of a standby expired with no warning.
- [39](bugs/39-shutdown-after-the-managers.md): A node that shuts down after the managers cannot vote after a reboot.
- [40](bugs/40-mixed-versions.md): Mixed versions did harm before they refused.
- [41a](bugs/41a-documented-steps-of-the-mount.md): Documented steps of attaching and mounting failed.
- [41c](bugs/41c-sector-trims.md): Trims of single sectors freed nothing.
- [42](bugs/42-documents-that-promised-too-much.md): The README promised more than the guarantees, and several pages quoted older code.
- [43a](bugs/43a-smaller-points-of-the-store.md): Smaller points of the store.
- [43b](bugs/43b-floods.md): Two floods from one client.
- [43c](bugs/43c-small-faults-of-the-gateway.md): Smaller faults of the gateway and the mount.
- [43d](bugs/43d-smaller-in-the-control-plane.md): Three smaller faults of the control plane.
- [44](bugs/44-old-copy-with-no-witness-of-the-later-one.md): An old copy of a disk votes if nobody in reach knows of the later one.
- [45](bugs/45-restored-mark.md): An old image of a node votes if the metadata is restored to the same moment.
- [46](bugs/46-old-copy-stops-the-running-node.md): An old copy that started while no manager answered stopped the running node.
- [47](bugs/47-machine-restored-with-its-memory.md): A virtual machine that is restored with its memory votes from an old disk.
- [48](bugs/48-no-checksum-on-the-managers-api.md): Without TLS, the managers' API had only TCP's checksum.
- [49](bugs/49-slow-writers-stall-a-gateway.md): Slow writers to one block stalled every other client of the gateway.
- [50](bugs/50-avoided-node-is-no-last-resort.md): A node that has recovered is refused repairs for ten minutes, even when no other node can take them.
- [51](bugs/51-unreadable-leader-elects-itself.md): A leader whose reads fail elects itself again and again.
- [52](bugs/52-damaged-path.md): One flipped bit in a request's path made a gateway take its volume for deleted.
- [53](bugs/53-clone-blocks-the-mark.md): A refused clone kept the real node from leaving its clean-shutdown mark.
- [54](bugs/54-format-keeps-the-size.md): A forced format left a file at its old size.
- [55](bugs/55-reflink-without-room.md): A reflinked store that could not be unshared started without its reserve.
- [56](bugs/56-no-space-on-copy-on-write.md): A node stops when a file system that never overwrites in place is full.
- [57](bugs/57-dev-after-a-deletion.md): `parvol dev --attach` failed for good once its volume had been deleted.
- [58](bugs/58-overflow-into-large-writes.md): Appends that overflowed into the queue of large writes were admitted without bound.
- [59](bugs/59-drain-beside-a-recovered-node.md): A drain waited ten minutes for a node that had recovered.
- [60](bugs/60-elections-outgrow-the-reserve.md): An owner could force elections until the saved state outgrew its reserve.
- [61](bugs/61-missed-move-or-resize.md): With no manager, a majority that has missed a move or a resize can stall. **Open.**
- [62](bugs/62-handshake-behind-a-crowd.md): Under TLS, a manager that was a second behind with new connections was never reached.
- [63](bugs/63-disk-space-of-make-scale.md): `make scale` needed ten times the disk space that it checked for.
- [65](bugs/65-old-disk-after-its-successor-was-trusted.md): An old disk can serve with the lost node after its successor was trusted.
- [66](bugs/66-chain-of-cancelled-trims.md): A long chain of cancelled trims overflowed the gateway's stack.
- [67](bugs/67-short-trim-kept-for-a-dead-write.md): A dead client's short trim was kept for its own dead write.
- [68](bugs/68-stale-place-in-the-order.md): The data of a served write gave its connection an early place in the order.
- [69](bugs/69-forgotten-takeover.md): A forgotten takeover could fence a later owner.
- [70](bugs/70-order-during-a-pause.md): A gateway that is briefly held up cannot order all commands of connections that took turns.
- [71](bugs/71-waiting-client-is-closed.md): A waiting NBD client is closed when others use too many ranges.
- [72](bugs/72-timed-out-writes-to-two-chunks.md): Writes that time out in two chunks could fail the writes to all.
- [73](bugs/73-checker-guesses-a-trim.md): The checker of `make faults` called a right history stale.
- [74](bugs/74-avoided-node-past-its-limit.md): Repair onto an avoided node ignored the replica limit.
- [75](bugs/75-full-follower-with-the-second-copy.md): A full follower that holds the only second copy of a write does not stand in. **Open.**
- [76](bugs/76-two-full-followers.md): Two full followers that are both behind let no new leader serve. **Open.**
- [77](bugs/77-damaged-entry-beside-a-full-candidate.md): A damaged entry beside a full candidate stalls the election.
- [78](bugs/78-overgrown-lineage.md): Takeovers and trims wait beside an incomplete replica after about 8,000 elections. **Open.**
- [79](bugs/79-saturated-link-taken-for-dead.md): A saturated link is taken for a dead one.
- [80](bugs/80-slow-leader-under-reads.md): A very slow leader keeps its chunks under reads.
- [81](bugs/81-fault-that-passes-the-path-check.md): A fault between a gateway and a leader that passes the path check never moved the lead.
- [82](bugs/82-hand-over-on-busy-disks.md): A hand-over to a successor with a busy disk is lost to the old leader.
- [83](bugs/83-leader-kept-for-a-node-that-is-gone.md): A gateway keeps a leader in place for a node that is gone.
- [84](bugs/84-shortened-lineage.md): Shortening an overgrown lineage made the second copy of some entries unusable.
- [86](bugs/86-leader-without-descriptors-beside-an-incomplete-follower.md): A leader without descriptors keeps a chunk beside an incomplete follower.
- [87](bugs/87-moves-back-behind-a-cut-link.md): Replicas are moved again and again onto a node behind a cut link.
- [88](bugs/88-headroom-used-up.md): Reads, trims and moves can wait once a full replica's headroom is too small. **Open.**
- [89](bugs/89-hostile-node.md): Whoever holds a node's credential can stop the cluster. **Open.**
- [90](bugs/90-copy-on-a-very-slow-disk.md): A copy on a very slow disk never ends, and stalls other chunks.
- [91](bugs/91-candidate-backed-by-a-hung-voter.md): A candidate that only a hung voter backs keeps the best voter from being elected.
- [92](bugs/92-full-node-waits-for-a-trial.md): A full node's replicas, and a drain beside them, waited for a node that had recovered.
- [93](bugs/93-long-repair-taken-for-a-stall.md): The simulator took a long repair for a stall.
- [94](bugs/94-capacity-after-a-full-file-system.md): A store never learns that its file system has room again.
- [95](bugs/95-voter-that-cannot-supply.md): A voter whose reads hang keeps a candidate waiting for its entries.
- [96](bugs/96-peer-that-keeps-returning.md): A peer that keeps returning lets no election on slow disks end.
- [97](bugs/97-slow-backer-beside-a-suspect.md): A slow voter's backing is ignored beside a suspect.
- [98](bugs/98-slow-candidate-beside-a-suspect.md): A candidate with a very slow disk is ignored beside a suspect.
- [99](bugs/99-suspect-leader-that-cannot-copy.md): A suspect leader that cannot copy to a voter keeps the lead.
- [100](bugs/100-copy-that-never-catches-up.md): A copy does not end while its chunk is written faster than it is copied.
- [101](bugs/101-useless-node-is-not-named.md): With a short `repair_wait`, a useless node could be emptied and never named.
- [102](bugs/102-no-leader-after-quick-moves.md): Two voters that have just joined elect nobody after the third is lost.
- [103](bugs/103-two-full-replicas-never-move.md): Two replicas that were behind on full nodes never moved.
- [104](bugs/104-new-volume-before-the-first-reports.md): The simulator asked for a volume before rebooted nodes had reported.
- [105](bugs/105-last-room-spent-beyond-holes.md): Followers spent their last room on entries beyond holes.
- [106](bugs/106-drain-to-a-node-that-is-too-small.md): A drain's copy that does not fit kept its node full.
- [107](bugs/107-election-after-trust.md): An election beside a hung voter goes on after the suspect is trusted.
- [108](bugs/108-voter-promoted-twice.md): A voter that was promoted twice could lose a write, or elect nobody.
- [109](bugs/109-unfound-fault-beside-busy-disks.md): A leader whose fault passes the path check stays while its peers are busy.
- [110](bugs/110-call-of-a-dead-process.md): The simulator completed a call for a process that had died.
- [111](bugs/111-useless-node-that-keeps-restarting.md): A useless node that kept restarting was never named or avoided.
- [112](bugs/112-late-end-of-a-stream.md): After a pause, a closed connection or a lost signal made old writes count as late.
- [113](bugs/113-unavailable-during-a-handover.md): Health said unavailable while a chunk changed leaders.
- [114](bugs/114-copy-to-a-much-slower-disk.md): A flooded chunk is not rebuilt on a disk that is much slower than its writes.
- [115](bugs/115-incomplete-leader-of-four-voters.md): An incomplete leader of four voters waited for suspects that it could not clear.
- [116](bugs/116-refused-voter-counts-as-a-copy.md): After a recovery, a chunk's repair waited for a copy that did not exist.
- [117](bugs/117-room-of-entries-in-transit.md): The room of entries that were still on their way was promised again.
- [118](bugs/118-slow-leader-gives-way-to-a-stalled-voter.md): A slow leader gives way to a voter whose paths are down.
- [119](bugs/119-restart-on-a-full-file-system.md): A node that restarted on a full file system promised room that it lacked.
- [120](bugs/120-copy-beside-a-high-latency.md): A copy crawled on a disk with a high latency.
- [121](bugs/121-trim-refused-for-good.md): After many short trims, a full store refused the trims that would have freed its space.
- [122](bugs/122-successor-on-an-avoided-node.md): A move that was called off too late did not end while its new voter's node was avoided.
- [123](bugs/123-short-trims-to-an-incomplete-replica.md): A flood of short trims overran the journal of an incomplete replica.
- [124](bugs/124-removed-replica-keeps-its-space.md): With no manager, a removed replica keeps its space, even after a trim.
- [125](bugs/125-suspect-beside-a-full-follower.md): An untrusted replica is not readmitted beside a full follower that lacks undecided writes. **Open** if no owner can vouch. **Open.**
- [126](bugs/126-replies-read-during-a-pause.md): A client that read its replies during a pause had its next write counted too early.
- [127](bugs/127-missed-trims-before-a-seal.md): A seal waited for room on an incomplete follower that held trimmed data.
- [128](bugs/128-two-tests-on-one-port.md): Two tests could choose the same port.
- [129](bugs/129-timer-of-an-earlier-term.md): The timer of one term ended the election of the next.
- [130](bugs/130-copy-over-a-slow-link.md): A copy over a slow link may never end.
- [131](bugs/131-simulator-waits-for-a-volume.md): The simulator could wait for ever to create a volume.
- [132](bugs/132-split-vote-after-a-pause.md): A split vote left a paused leader's chunk without a leader for up to two seconds.
- [133](bugs/133-last-twentieth-of-a-node.md): A replica stays behind on a full node although another node has room for it.
- [140](bugs/140-restored-gateway.md): A gateway that was restored with its memory had writes acknowledged that were never stored.
- [141](bugs/141-parked-request-starts-an-election.md): A parked request could start an election whose effects were not carried out.
- [142](bugs/142-vouched-full-follower.md): A full follower that the owner had vouched for could never join.
- [143](bugs/143-stuck-leader-stays-after-restarts.md): A leader that committed nothing resigned late or never.
- [144](bugs/144-resync-starts-again-after-a-reopening.md): A resync started again whenever its follower was reopened, or the owner vouched.
- [145](bugs/145-isolated-node-forgets-its-assignments.md): An isolated node did not store its new assignments.
- [146](bugs/146-split-vote-after-a-vouch.md): A vouch split the vote.
- [147](bugs/147-probes-end-a-needed-resync.md): Over a long round trip, a gateway's probes kept ending the resync that it waited for.
- [148](bugs/148-resync-queue-does-not-shrink.md): A resync's queue did not shrink on a disk that had become slow.
- [149](bugs/149-throttle-ends-before-a-promotion.md): Writes stopped being slowed just before a learner could be promoted.
- [150](bugs/150-restored-gateway-vouches.md): A restored gateway vouched for replicas that had forgotten a write.
- [151](bugs/151-order-around-a-forgotten-number.md): A restored gateway's overlapping writes were applied in the wrong order.
- [134](bugs/134-restored-leader-names-two-entries-alike.md): A leader that is restored with its memory gave two entries one name.
- [135](bugs/135-clone-beside-its-original.md): An owner could vouch for a clone whose original still ran.
- [136](bugs/136-trust-that-never-ends.md): One `node trust` went on trusting the node's replicas for the rest of its run.
- [137](bugs/137-no-vouch-during-a-move.md): A vouch was void during most of a move.
- [138](bugs/138-leader-replaced-as-it-returns.md): A gateway had a leader replaced just as that leader returned.
- [200](bugs/200-vouch-between-two-moves.md): A vouch was void between two moves.
- [201](bugs/201-learner-with-the-longest-log.md): A learner with the longest log kept a vouch from working.
- [240](bugs/240-repeated-vouch-elects-two-pairs.md): A vouch for four replicas, repeated for three, let two pairs elect.
- [241](bugs/241-vouched-clone-outlives-a-readmission.md): A clone that was vouched for kept its vote after its original had been readmitted.
- [260](bugs/260-new-node-restored-beside-a-stranger.md): A node that was restored to when it was new voted beside a peer that had never heard of it.
- [261](bugs/261-vouch-for-four-across-a-cut.md): A vouch for all four members of a move was useless if the two that stay were cut apart.
- [262](bugs/262-restarted-voter-missed-a-move.md): No vouch named a restarted voter that had missed a whole move.
- [263](bugs/263-leader-gives-up-a-resync.md): A leader beside a full follower kept giving up the resync of one with room.
- [264](bugs/264-long-wait-outlives-a-vouch.md): A wait for votes that had grown to minutes outlived a vouch.
- [265](bugs/265-one-peer-hides-a-restore.md): One peer that notices nothing hid a node's restore.
- [266](bugs/266-nodes-restored-together.md): Two nodes that are restored together proved each other.
- [2660](bugs/2660-old-metadata-renews-a-lease.md): Old metadata thawed a database that had been taken over.
- [2661](bugs/2661-last-cgroup-removed.md): A mount that had no cgroup left still passed for leased.
- [2662](bugs/2662-systemd-thaws-the-old-database.md): `systemctl stop` and `reload` thawed a database that had been taken over.
- [2663](bugs/2663-paused-container-keeps-its-database.md): The mount of a paused container was not killed, and two databases answered.
- [2664](bugs/2664-killed-mount-leaves-execstop-frozen.md): A killed mount could leave its database stopping for an hour.
- [2665](bugs/2665-takeover-fails-after-the-fence.md): A takeover found that it could not pin its cgroup only after it had fenced the owner.
- [270](bugs/270-fork-with-commands-on-both-sides.md): A chunk waits if each branch of a fork has a command of its own.
- [271](bugs/271-owner-restored-with-its-leader.md): An owner that was restored with a voter was served old data.
- [375](bugs/375-restore-shown-by-a-log.md): A gateway vouched for a leader that knew that both had been restored.
- [272](bugs/272-restored-follower-is-not-sent-what-it-forgot.md): A restored follower was never sent what it had forgotten.
- [267](bugs/267-restored-gateway-and-manager.md): A gateway whose manager did not notice its restore vouched with old knowledge.
- [280](bugs/280-new-node-restored-with-its-manager.md): A new node that was restored together with the manager was trusted.
- [281](bugs/281-repeated-write-after-a-restore.md): A forgotten write landed on a restored gateway's repetition of its predecessor.
- [282](bugs/282-replicas-differ-after-a-mistaken-trust.md): Replicas differed for good after the operator had trusted an old disk.
- [283](bugs/283-clone-that-had-run-before.md): A vouched clone kept its vote if it had run twice before.
- [284](bugs/284-ack-for-another-life.md): A restored leader took acks of its first life for its second, and served a fenced owner.
- [380](bugs/380-follower-joins-two-lives.md): A follower joined the entries of two lives of its leader.
- [381](bugs/381-restart-forgets-the-unforked-prefix.md): After a restart, a resync skipped the slots of a fork.
- [382](bugs/382-branch-given-up-too-soon.md): A branch of a fork was given up for one that did not hold its writes.
- [355](bugs/355-no-vouch-beside-a-half-broken-voter.md): No vouch was made beside a voter that could take no new connection.
- [356](bugs/356-resync-of-trims-to-a-full-follower.md): A full follower that has missed only trims never ends its resync.
- [383](bugs/383-resync-leaves-a-forked-write.md): A resync left a write that only the follower's branch had.
- [384](bugs/384-election-joins-two-branches.md): An election joined two branches that shared no slot.
- [361](bugs/361-repeated-trim-after-a-restart.md): An election applies a released command again.
- [360](bugs/360-checkpoint-voids-acks.md): A leader's checkpoint made the acks in flight count for nothing.
- [620](bugs/620-refused-credential-fails-a-batch.md): One node's revoked credential failed the heartbeats of its server's other nodes.
- [621](bugs/621-old-report-replaces-a-later-one.md): A gateway's old report could replace a later one.
- [622](bugs/622-frames-kept-the-last-releases-version.md): Frames still carried 0.1.0's version although the messages had changed.
- [640](bugs/640-rival-branch-replaced-as-stuck.md): The only replica with some answered writes was replaced as stuck.
- [641](bugs/641-election-outwaits-a-rival-branch.md): An election outwaited a voter on a rival branch, and dropped its writes.
- [650](bugs/650-seeding-inside-the-first-handshake.md): A process seeded its random generator while its peer waited for the handshake.
- [651](bugs/651-model-confirms-an-unheard-host.md): The model let peers confirm a host that they could not hear.
- [740](bugs/740-nightly-recipe-deleted-good-backups.md): The nightly recipe deleted every good backup.
- [741](bugs/741-unreadable-record-counted-as-absent.md): A read error made a deletion destroy another backup.
- [742](bugs/742-full-was-ignored.md): `--full` was ignored if the backup had been begun before.
- [744](bugs/744-second-create-deleted-a-finished-backup.md): A second `backup create` deleted the backup that the first had finished.
- [745](bugs/745-failed-sync-of-a-manifest.md): A failed sync of the manifest counted as success.
- [746](bugs/746-remounted-destination.md): A destination that was mounted again lost packs.
- [747](bugs/747-deleted-backup-returned.md): A backup that was deleted while it ran came back as complete.
- [748](bugs/748-truncated-listing.md): A truncated S3 listing was taken for the whole catalog.
- [749](bugs/749-nightly-recipe-and-two-clusters.md): The nightly recipe deleted another cluster's backups.
- [752](bugs/752-conflict-on-the-manifest.md): One 409 made a backup delete all that it had uploaded.
- [753](bugs/753-deleted-running-backup-leaked.md): What a backup uploaded after its deletion was never removed.
- [754](bugs/754-verify-named-100-objects.md): `backup verify` named only 100 objects.
- [757](bugs/757-redirected-upload.md): An upload that was redirected to a web page counted as stored.
- [758](bugs/758-bad-s3-variable.md): A line break in an S3 variable aborted the backup commands.
- [759](bugs/759-plain-backup-through-a-proxy.md): A backup to loopback went to a proxy in plain HTTP.
- [760](bugs/760-foreign-name-blocked-backups.md): One foreign file name blocked all backups.
- [761](bugs/761-web-page-as-empty-repository.md): A web page was taken for an empty repository.
- [762](bugs/762-faults-in-each-storage-call.md): A killed backup could block every later deletion.
- [763](bugs/763-salvage-reads-a-half-built-replica.md): A salvage passed a half-built replica's gaps off as data.
- [764](bugs/764-salvage-misses-new-chunks.md): A salvage missed writes to space that was added meanwhile.
- [765](bugs/765-salvage-loses-its-list.md): A salvage could finish its copy and never list what was lost.
- [766](bugs/766-foreign-files-like-objects.md): Foreign files could still be deleted, or block backups.
- [767](bugs/767-late-manifest-names-collected-packs.md): A late manifest could name packs that had been collected.
- [768](bugs/768-names-that-differ-in-case.md): Where case is ignored, one volume's backup was deleted for another's.
- [769](bugs/769-filled-by-another-file.md): No backup could be deleted from a file system that something else had filled.
- [540](bugs/540-probes-slow-elections.md): Gateways' probes slowed the elections that they waited for.
- [541](bugs/541-catch-up-in-one-step.md): A node's return held up the clients of its peers.
- [542](bugs/542-growth-taken-for-a-hang.md): A node whose file was growing took its disk for slow.
- [543](bugs/543-overload-feeds-on-itself.md): A cluster that was short of processors kept electing.
- [285](bugs/285-slow-clock-taken-for-a-restore.md): A skewed clock was taken for a restore, so the owner could not vouch.
- [390](bugs/390-first-cookie-with-an-old-time.md): A first cookie with an old time hid a slow clock, so the owner could not vouch.
- [391](bugs/391-room-set-aside-was-borrowed.md): The store lent out room that it had set aside, and the node crashed.
- [392](bugs/392-trim-that-lands-in-one-chunk.md): The checker of `make faults` rejected a trim that landed in one chunk only.
- [268](bugs/268-restored-leader-ignores-its-follower.md): A restored leader ignored the follower that held what it had forgotten.
- [320](bugs/320-silent-name-server.md): One silent name server took away the whole control plane.
- [321](bugs/321-new-connection-takes-the-old.md): A refused new connection closed the working ones.
- [322](bugs/322-address-comes-late.md): A role whose address came late at boot stayed down.
- [323](bugs/323-etcd-at-its-quota.md): With etcd at its quota there was no warning, and then no status.
- [324](bugs/324-capacity-beyond-the-file-system.md): A node believed its capacity over its file system.
- [325](bugs/325-device-lock-holds-up-udev.md): A node on a block device hung `udevadm settle`.
- [326](bugs/326-body-before-status.md): An error page was parsed as an answer.
- [327](bugs/327-unescaped-uri.md): The printed NBD URI was not escaped.
- [328](bugs/328-size-spellings.md): Common spellings of a size were refused.
- [329](bugs/329-key-usage.md): QEMU 7.2.18 refused our certificates.
- [330](bugs/330-second-starttls.md): A second STARTTLS got the wrong error.
- [332](bugs/332-expired-nodes-open-no-channel.md): Nodes whose credentials have expired do not use the connections that they have. **Open.**
- [250](bugs/250-scrub-starts-over.md): A node that restarted every few days never scrubbed its last chunks.
- [139](bugs/139-metrics-after-a-pause.md): Just after a pause, a node's metrics said that it could vote.
- [152](bugs/152-vouched-pair-waits-for-a-hung-voter.md): A vouched pair waited for the entries of a voter whose reads hang.
- [153](bugs/153-write-from-before-a-restore.md): A write from before a gateway's restore landed on a later one.
- [255](bugs/255-forgotten-decision.md): A gateway's two lives could decide a cross-chunk write both ways.
- [256](bugs/256-resync-among-equally-full-nodes.md): A follower was resynced although the others were as full.
- [290](bugs/290-write-cancelled-for-a-blocked-trim.md): A write was cancelled for a trim that another full chunk held up.
- [291](bugs/291-trust-announced-during-a-save.md): `node trust` took minutes to help if it covered both voters at once.
- [292](bugs/292-needless-divergence-beside-a-log-only-leader.md): A replica took itself for diverged, and its leader could not reset it.
- [293](bugs/293-status-names-an-unlogged-target.md): A target that the leader had never logged voided every vouch.
- [294](bugs/294-vouch-for-four-beside-a-damaged-candidate.md): A vouch for four kept waiting for a voter that stood and could not win.
- [295](bugs/295-removed-voter-answers-for-a-clone.md): A voter that had been removed could answer for a clone.
- [300](bugs/300-freeze-on-a-lost-branch.md): A replica that froze on a lost branch of a fork kept later writes in its snapshot.
- [301](bugs/301-repair-undoes-a-later-change.md): A second repair could bring back trimmed data.
- [302](bugs/302-repair-across-a-deletion.md): A repair that was answered after its snapshot's deletion undid later writes.
- [154](bugs/154-lease-without-slack.md): An idle node with a slow clock kept losing all its peers.
- [155](bugs/155-vouch-names-a-hung-disk.md): A vouch that named a hung disk held up a moving chunk.
- [156](bugs/156-recovered-chunk-without-a-leader.md): After a recovery, two voters never heard of the third.
- [157](bugs/157-moves-that-no-vouch-covers.md): Two kinds of move that no vouch covered.
- [160](bugs/160-late-write-of-a-replaced-client.md): A replaced client's late write undid its successor's.
- [161](bugs/161-order-after-many-segments.md): After 4,096 TCP segments, an earlier write won.
- [165](bugs/165-delete-without-a-terminal.md): `volume delete` asked nothing when there was no terminal.
- [175](bugs/175-api-ignored-parts-of-a-request.md): The API said yes to requests of which it ignored a part.
- [176](bugs/176-token-with-other-contents.md): A token that was repeated with other contents was answered as a repeat.
- [177](bugs/177-store-in-memory.md): A store in memory acknowledged writes as durable.
- [190](bugs/190-restored-to-when-it-was-new.md): A node that was restored to the moment of its first replicas voted.
- [191](bugs/191-vouch-for-two-log-only-replicas.md): A vouch for two log-only replicas could stall a chunk for good.
- [180](bugs/180-stop-during-a-change-of-manager.md): A gateway that stopped during a change of manager did not release its volume.
- [181](bugs/181-hang-up-kills-a-role.md): SIGHUP killed a node, a manager or an attachment.
- [166](bugs/166-database-starts-before-its-mount.md): Under systemd, a database started before its mount.
- [167](bugs/167-mount-covers-old-files.md): A mount covered the files in its mount point.
- [168](bugs/168-fenced-database-answers-from-its-cache.md): A fenced database went on answering from its cache.
- [169](bugs/169-idle-gateway-misses-a-takeover.md): An idle gateway did not notice a takeover while its managers hung.
- [170](bugs/170-lost-device-goes-unnoticed.md): A mount did not notice that its device had lost its connection.
- [171](bugs/171-takeover-before-the-checks.md): `mount --force` stopped the owner and then failed.
- [172](bugs/172-subvolume-taken-for-a-mount.md): A btrfs subvolume was refused as a mount point.
- [225](bugs/225-new-disk-blamed-for-the-old.md): A new disk was denied its share for twenty minutes.
- [174](bugs/174-reads-put-off-the-idle-checkpoint.md): Regular reads kept followers from applying the last writes.
- [216](bugs/216-killed-mount-leaves-writes-waiting.md): A killed mount left its writers waiting for ever.
- [215](bugs/215-successor-of-a-restored-gateway.md): A mount that was restored with its memory went on if its gateway then died.
- [230](bugs/230-restart-gives-qemu-an-error.md): A proper restart of a gateway gave QEMU an I/O error.
- [173](bugs/173-blocked-log-freezes-a-role.md): A log that nobody read froze the process.
- [350](bugs/350-new-manager-takes-the-owner-for-dead.md): A new manager refused snapshots of a volume whose owner was running.
- [335](bugs/335-drain-of-the-last-empty-disk.md): The empty disk that a drain depended on could be drained too.
- [420](bugs/420-move-undone-on-a-dead-leaders-report.md): A move was undone on the last report of a dead leader.
- [430](bugs/430-resync-behind-reads.md): A follower was never resynced while reads saturated its leader's disk.
- [440](bugs/440-salvage-beside-a-move.md): A salvage gave up when a replica moved.
- [465](bugs/465-early-drained-under-tls.md): Under TLS, `Drained` could come early or twice.
- [485](bugs/485-refused-requests-spend-the-owners-share.md): Refused requests spent the owner's share of the disk.
- [486](bugs/486-unbounded-pace-after-a-hang.md): One request could hold a slowed volume for minutes.
- [441](bugs/441-hidden-columns-of-the-dashboard.md): The dashboard hid the last columns of its volumes.
- [405](bugs/405-salvage-reads-a-replica-that-has-changed.md): A salvage copied old bytes from a source that had restarted, and said that nothing was missing.
- [410](bugs/410-giving-way-to-a-stalled-voter.md): Candidates gave way to a leader whose disk had hung.
- [475](bugs/475-giving-way-to-a-withdrawn-leader.md): Two sound replicas kept giving way to a leader that could not read.
- [505](bugs/505-slower-follower-under-a-flood.md): A slower follower is in sync only for moments under a flood.
- [550](bugs/550-log-waits-for-resent-entries.md): A log waits while its leader rereads the backlog of a failed follower.
- [570](bugs/570-each-candidate-waits-for-a-stalled-voter.md): Candidates took turns at waiting for a stalled voter's entries.
- [571](bugs/571-leader-deposed-before-it-was-redialled.md): A gateway had a leader replaced that it had not yet called again.
- [572](bugs/572-slow-among-equally-slow-disks.md): A node took its disk for slow when all disks had slowed together.
- [573](bugs/573-rounds-wait-for-a-blocked-owner.md): An owner that could not use its turn kept all others from theirs.
- [574](bugs/574-stored-entry-still-marked-as-writing.md): An entry that counted as stored was still marked as being written.
- [575](bugs/575-late-duplicate-is-never-released.md): An idle follower kept a late duplicate of a released entry.
- [576](bugs/576-model-erases-a-queued-entry.md): The model erased an entry of a host that was resumed with its memory.
- [590](bugs/590-returned-disk-is-not-vouched-for.md): A disk that returns after two were gone can wait for an operator.
- [720](bugs/720-read-error-cuts-the-journal.md): A read error at a start made recovery overwrite a sound journal.
- [721](bugs/721-index-page-given-up-in-an-outage.md): A page of the index was given up during a passing outage.
- [722](bugs/722-failure-at-a-start-not-retired.md): A write or a sync that failed at a start did not retire the disk.
- [723](bugs/723-trims-over-a-snapshot-overrun-the-journal.md): Trims over a snapshot filled nodes, or stopped them for good.
- [724](bugs/724-merge-overruns-the-journal.md): Deleting a snapshot used up all space, and stopped nodes for good.
- [725](bugs/725-merges-fall-behind.md): Deleted snapshots piled up until the cluster was full.
- [726](bugs/726-compaction-fills-the-store.md): Above a snapshot, compaction made short trims take four times the space.
- [727](bugs/727-snapshot-lists-overrun-a-full-node.md): Lists of snapshots overran the journal of a full node.
- [728](bugs/728-overrun-store-does-not-open.md): A store whose journal had used all space could not be opened.
- [729](bugs/729-trims-between-snapshots.md): Trims between snapshots hid the same leaves again in every layer.
- [730](bugs/730-one-bad-replica-shuts-its-node.md): One replica whose state made no sense kept its whole node from starting.
- [732](bugs/732-cut-piece-beside-a-follower-that-is-behind.md): Damage to a partly overwritten block on a leader can stall its chunk while a node is down. **Open.**
- [495](bugs/495-saved-state-outgrows-its-reserve.md): An owner can make a saved state longer than the reserve counts it.
- [520](bugs/520-learner-destroyed-before-its-group-dropped-it.md): A learner was destroyed before its group had dropped it.
- [530](bugs/530-deposed-while-loading.md): A manager was deposed while it loaded a large cluster.
- [610](bugs/610-pages-starve-behind-a-log.md): Pages starved behind a log that outran a slower follower.
- [700](bugs/700-sound-replica-erased.md): A leader erased the replica that had the only second copy.
- [701](bugs/701-trust-waived-a-disk-that-served.md): `node trust --without` wrote off an old disk that had served.
- [702](bugs/702-trust-revived-a-waived-disk.md): `status` advised trusting a disk that had been written off.
- [703](bugs/703-copied-disks-give-two-owners.md): Copies of a chunk's disks served beside their originals.
- [704](bugs/704-fork-erased-without-a-guard.md): A replica whose log has forked is erased although only one other holds its data.
- [705](bugs/705-diverged-replica-waits-for-the-third.md): A replica that cannot be mended waits for the third voter. **Open.**
- [706](bugs/706-lost-writes-erased-in-silence.md): A replica that returned with lost writes was erased in silence.
- [707](bugs/707-trust-covered-a-dropped-write.md): `node trust` covered a replica that had dropped a damaged write.
- [708](bugs/708-only-holder-removed-unasked.md): A restored leader removed the only holder of a write without asking it.
- [770](bugs/770-fenced-service-is-restarted.md): systemd restarted a fenced gateway, and the old machine overwrote its successor.
- [771](bugs/771-stop-takes-mount-from-container.md): One SIGTERM took the mount from a database in a container.
- [772](bugs/772-writer-of-a-detached-mount-survives.md): The writers of a detached XFS or btrfs survived a takeover.
- [773](bugs/773-mount-misses-a-takeover.md): A mount missed a takeover when its gateway could not see it.
- [774](bugs/774-fence-blind-without-ptrace.md): Without `CAP_SYS_PTRACE` a fenced mount killed no database, and did not say so.
- [775](bugs/775-unit-kills-no-writer-on-xfs.md): On XFS the unit ended no writer of a killed mount.
- [776](bugs/776-direct-write-succeeds-after-a-fence.md): A direct write succeeded on a fenced mount.
- [777](bugs/777-orphaned-mkfs-formats-another-volume.md): A mount's `mkfs` outlived it, and formatted the next volume that got the device.
- [778](bugs/778-device-freed-or-leaked-on-a-guess.md): A running mount's loop device was taken for abandoned, and a dead one's was not.
- [779](bugs/779-signals-that-ended-a-mount.md): SIGTERM at the limit of tasks, or SIGUSR1 to all its processes, ended a mount.
- [780](bugs/780-restarts-fill-the-record-of-commands.md): Many new gateways in one stall made a later one take the host for restored.
- [781](bugs/781-mount-loses-track-of-itself.md): An idle mount never stopped if it had a copy, or a directory above it was renamed.
- [782](bugs/782-reloads-that-did-not-upgrade.md): Two kinds of mount could not be upgraded by a reload.
- [783](bugs/783-direct-write-after-a-killed-mount.md): A direct write can succeed after its mount has been killed.
- [800](bugs/800-a-chunk-founded-twice.md): After a recovery a chunk is founded twice, and its data reads as zeroes.
- [801](bugs/801-a-recovery-erases-newer-records.md): Nodes that return after a recovery lose their newer records.
- [802](bugs/802-moved-nodes-refused-for-good.md): Sound nodes at new addresses are refused for good, with advice to empty them.
- [803](bugs/803-an-old-takeover-fences-a-later-one.md): A takeover that was begun long ago fences a later one.
- [804](bugs/804-etcd-accepts-the-clusters-clients.md): A manager starts although etcd accepts the cluster's credentials.
- [805](bugs/805-deleted-snapshots-stop-repair.md): Deleting snapshots of many volumes stops all repair.
- [806](bugs/806-ok-to-stop-ignores-a-cut-link.md): `node ok-to-stop` approves a stop that stalls a chunk.
- [807](bugs/807-an-earlier-waiting-takeover-wins.md): Of two takeovers that wait for nodes, the earlier could win.
- [808](bugs/808-long-peer-timeout-refuses-a-moved-node.md): With a long `peer_timeout`, a moved node was refused as a duplicate.
- [809](bugs/809-a-recovery-guesses-a-voters-disk.md): A recovery could give a voter's identity to an empty disk.
- [820](bugs/820-close-seen-too-late.md): A closed connection's write landed over a later, acknowledged one.
- [821](bugs/821-half-closed-successor.md): A successor that half-closed did not wait for a dead client.
- [822](bugs/822-trim-beside-a-freeze.md): A trim during a snapshot made the gateway panic.
- [823](bugs/823-revoked-connection-escapes.md): A revoked client kept its connection.
- [824](bugs/824-revoked-with-its-gateway.md): A client that was revoked together with its gateway could still write.
- [825](bugs/825-two-threads-on-one-disk.md): After a reload, two threads wrote to one disk.
- [826](bugs/826-reload-with-a-mistake.md): A reload with a bad setting stopped every node of a server.
- [840](bugs/840-snapshot-under-limit.md): A snapshot of a volume with a limit can stop its log for 10 s.
- [841](bugs/841-many-readers-stall.md): About a hundred readers of one volume disconnect each other.
- [842](bugs/842-overwrite-counts-as-stalled.md): A write that waits for an earlier one is taken for one that lacks space.
- [843](bugs/843-tls12-client-is-cut-off.md): An NBD client with TLS 1.2 is cut off after at most 256 GiB.
- [844](bugs/844-merge-never-ends.md): An election never ends if the candidate must fetch much over a slow link.
- [845](bugs/845-reads-keep-vouch-away.md): One hung disk and one restart stop a chunk's writes.
- [846](bugs/846-vouch-too-large.md): The owner of a volume of 8 TB or more can fail to vouch.
- [847](bugs/847-resync-plans-too-long.md): A rebuild never begins if reading the leader's index takes over 5 s.
- [848](bugs/848-border-write-starves.md): A write across a chunk border can wait for seconds under load.
- [849](bugs/849-new-volume-beside-dead-node.md): With a node down, a volume made just after the last was deleted waits.
- [850](bugs/850-reused-address-no-vouch.md): A new node on a dead node's address keeps an owner from vouching.
- [851](bugs/851-recovery-unmade-replica.md): After a recovery, a chunk waits if one node never made its replica.
- [852](bugs/852-new-disk-joins-empty-metadata.md): A new disk that starts before a recovery is shut out after it.
- [853](bugs/853-unusable-renewal-stops-grants.md): A wrong new credential silently ends a gateway's renewal of its grant.
- [854](bugs/854-etcd-page-over-4-mib.md): On etcd 3.4.16, no manager starts beyond about 52,000 chunks.
- [855](bugs/855-etcd-3.5-with-tls.md): A manager cannot use etcd 3.5.7 over TLS.
- [856](bugs/856-takeover-raises-no-alert.md): `ParvolRequestsFailing` did not fire for a takeover.
- [857](bugs/857-format-as-root-locks-out-the-node.md): `node format` as root locks a node out of its directory.
- [858](bugs/858-authority-with-wrong-key-issues.md): `tls issue` signs with a key that is not its authority's.
- [859](bugs/859-wrong-mtu-slows-every-read.md): A node with a wrong MTU makes a reader wait 4 s again and again.
- [860](bugs/860-many-snapshots-rebuild-loops.md): With hundreds of snapshots, an interrupted rebuild barely moves.
- [861](bugs/861-resync-fills-follower.md): An interrupted rebuild of a volume with snapshots can fill the new node.
- [862](bugs/862-rotation-restarts-rebuild.md): A rebuild never ends while snapshots are rotated quickly.
- [863](bugs/863-scrub-never-leaves-chunk.md): Frequent snapshots can keep the scrub in one chunk.
- [864](bugs/864-repair-refused-for-a-neighbours-stamp.md): One bad block on a leader can stall its chunk while a node is down.
- [865](bugs/865-unreadable-index-stalls-leader.md): A leader whose disk fails only reads can stall writes for ten minutes.
- [866](bugs/866-hung-disk-blocks-restart.md): A server that was stopped with a hung disk cannot start again.
- [867](bugs/867-hung-at-start-not-replaced.md): A reload misses a replaced disk if the old one hung at the start.
- [868](bugs/868-scrub-forgets-its-layer.md): A restart makes the scrub repeat all of a chunk's snapshots.
- [869](bugs/869-short-outage-ends-vouching.md): With one node down, a network outage of 3 s needs an operator.
- [870](bugs/870-snapshots-starve-the-event-loop.md): Many snapshots of many replicas slow a node, and can stop the cluster.
- [871](bugs/871-memory-limit-deadlock.md): A mount can deadlock in a memory cgroup that it shares with a writer.
- [872](bugs/872-memory-limit-no-new-gateway.md): In a full memory cgroup, a mount's new gateway may never start.
- [873](bugs/873-reload-at-etcd-quota.md): Reloading a mount while etcd is at its quota stops its I/O.
- [878](bugs/878-reload-during-stop-keeps-owner.md): A reload late in a mount's stop leaves the volume owned.
- [880](bugs/880-dirty-limit-is-never-renewed.md): A mount's limit on dirty data does not follow it to smaller nodes.
- [881](bugs/881-full-directory-cannot-be-emptied.md): No backup could be deleted from a full XFS directory.
- [882](bugs/882-verify-hangs-on-deleted-volume.md): `volume verify` hung if its volume was deleted.
- [885](bugs/885-duplicate-with-same-advertise.md): A duplicate node with the same `advertise` address can stop the real one.
- [886](bugs/886-etcd-member-ends-vouching.md): One silent etcd member can keep an owner from vouching.
- [887](bugs/887-upgrade-beside-gone-back.md): `cluster upgrade` shuts out nodes that went back unseen.
- [888](bugs/888-drain-counts-dead-nodes.md): A drain counts a dead node as a place for replicas.
- [889](bugs/889-format-not-all-or-none.md): `node format` can format some disks and then fail.
- [890](bugs/890-snapshot-damage-holds-live-volume.md): Reading a snapshot's lost block stalls the live volume's sound one.
- [891](bugs/891-old-size-after-resize.md): A client that connects just after a resize can get the old size.
- [1070](bugs/1070-copies-after-a-clean-stop.md): Copies that were made after a clean stop served beside their originals.
- [1071](bugs/1071-copies-that-ask-together.md): Copies of disks that asked at the same moment were all admitted.
- [1072](bugs/1072-lost-metadata-beside-old-nodes.md): Lost metadata went unnoticed beside nodes of 0.2.0.
- [1073](bugs/1073-recovery-drops-a-waiver.md): A recovery could forget that a disk had been written off.
- [1074](bugs/1074-two-diverged-at-level-1.md): At level 1, two replicas that may have diverged wait for each other.
- [1075](bugs/1075-diverged-at-level-1-waits.md): At level 1, a replica that may have diverged waits for the third voter.
- [1076](bugs/1076-mend-loses-its-leader.md): A chunk waits if its leader dies in the middle of a mend.
- [1180](bugs/1180-long-writes-outrun-a-full-node.md): Long writes to several chunks outran what a full node could store.
- [1240](bugs/1240-copies-after-an-empty-start.md): Copies of disks were admitted after their machines had started on empty ones.
- [1241](bugs/1241-trust-after-a-recovery-revives-a-disk.md): After a recovery, `node trust` revived a disk that had been written off.
- [1540](bugs/1540-recovery-believes-a-peers-address.md): A recovery admitted copies at addresses that a peer had been told.
- [1541](bugs/1541-snapshot-ready-before-it-is-stored.md): A snapshot was listed, read or confirmed before any node had stored it.
- [1542](bugs/1542-restored-volume-locked.md): A restored volume was used before any node had stored the end of its fill.
- [1543](bugs/1543-full-node-confirms-a-list-that-it-lacks.md): A node without room for the list of snapshots counted as having stored it.
- [1544](bugs/1544-write-off-blocks-other-trusts.md): After a recovery, one replica that was written off kept `node trust` from its whole disk.
- [1545](bugs/1545-restart-beside-lost-writes.md): Beside a replica that keeps lost writes, a restart needs a trust. **Open.**
- [1546](bugs/1546-bad-replica-is-not-rebuilt.md): A replica whose state makes no sense is not rebuilt on its disk. **Open.**
- [1547](bugs/1547-restart-refused-after-a-new-manager.md): A service's restart is refused after a snapshot and a change of manager.
- [1548](bugs/1548-takeovers-reordered-by-a-new-manager.md): Of two takeovers that wait through a change of manager, the earlier can win.
- [1549](bugs/1549-no-room-for-a-name.md): No backup can be deleted from a file system that has no room for another name. **Open.**
- [1600](bugs/1600-copies-between-two-recoveries.md): Copies of disks are admitted between two recoveries.
- [1601](bugs/1601-finished-fill-reports-a-takeover.md): A finished clone can fail if an attach overtakes its last call.
- [1242](bugs/1242-prune-counts-the-unread-twin.md): `backup prune` could delete the last backup that restores.
- [1243](bugs/1243-reload-beside-an-old-manager.md): A mount could not reload while the active manager was 0.2.0.
- [1244](bugs/1244-verify-advises-emptying-the-only-copy.md): `volume verify` advised emptying the only disk that had some writes.
- [1270](bugs/1270-new-volume-after-old-peers.md): With a host down, a new volume on emptied nodes waited for an operator.
- [1271](bugs/1271-wrong-mtu-towards-a-node.md): A wrong MTU on the way to a node made each chunk wait 4 s.
- [1272](bugs/1272-advice-destroys-the-last-copy.md): Beside a replica that kept lost writes, the only advice destroyed them.
- [1273](bugs/1273-keeper-of-lost-writes-removed.md): A node that kept lost writes was removed without a warning, and then named for ever.
- [1274](bugs/1274-election-awaits-a-reset-connection.md): A candidate waited 40 s for entries on a connection that had been reset.
- [1245](bugs/1245-unmade-replica-and-a-new-manager.md): A chunk that one node never made waits if the manager changes before a late node returns.
- [1120](bugs/1120-recovery-admits-copies.md): A recovery of the metadata admitted copies of disks.
- [1121](bugs/1121-snapshot-from-two-lives.md): A snapshot that a resumed gateway froze in two lives was called ready.
- [1122](bugs/1122-late-note-of-a-backup.md): The note of a backup could credit a later snapshot of the same name.
- [1123](bugs/1123-trusted-disk-forgot-a-move.md): A trusted disk that had forgotten a move gave its chunk two leaders.
- [1124](bugs/1124-metadata-forgot-a-vouch.md): Old metadata forgot a vouch of which the owner could have told it.
- [1125](bugs/1125-remade-replica-lost-its-mark.md): `node trust` covered a replica that a cut journal had lost whole.
- [1126](bugs/1126-mistaken-trust-goes-unreported.md): After a mistaken trust, the replica that has the lost writes could go unreported, or displace the later ones.
- [1275](bugs/1275-candidates-depose-each-other.md): Two candidates can depose each other for as long as their messages stay in step.
- [1030](bugs/1030-repeat-stalls-the-merge.md): No election ended once a restored leader had logged one write twice.
- [1031](bugs/1031-hand-over-restarts-a-takeover.md): Hand-overs made a takeover's roll call start again and again.
- [1032](bugs/1032-slow-voter-replaced-late.md): A voter that was too slow to catch up was replaced only after nine copies.
- [1033](bugs/1033-vouch-changes-before-the-election-ends.md): During a move, the owner changed its vouch before the election could end.
- [1034](bugs/1034-diverged-beside-log-only.md): A replica that has diverged and a log-only one do not serve without the third. **Open.**
- [1035](bugs/1035-no-advice-beside-a-partial-failure.md): `status` gave no advice when untrusted replicas waited for a node that failed in part.
- [1200](bugs/1200-status-blames-only-the-full-node.md): Beside a full node, `status` gave a command that did not end the stall.
- [1201](bugs/1201-repeats-prolong-a-dead-connection.md): A gateway's own repeats put off the end of a dead connection.
- [1202](bugs/1202-candidacy-shorter-than-its-roll-call.md): A candidate gave up before its roll call could end.
- [784](bugs/784-restart-of-a-cut-off-service.md): A restart of a cut-off service overwrote its successor's data.
- [785](bugs/785-paused-mount-stalls-its-gateway.md): Pausing a mount's own process stopped its I/O after two minutes.
- [786](bugs/786-revocation-missed-or-overrated.md): A mount missed one revocation, and stopped needlessly for another.
- [787](bugs/787-fence-of-a-frozen-or-hidden-mount.md): A fence hung near the limit of tasks, or left a frozen or hidden file system behind.
- [980](bugs/980-repeated-trim-at-the-same-nanosecond.md): A fenced gateway that was resumed from memory had a trim acknowledged.
- [1010](bugs/1010-restart-beside-a-hung-path.md): A dead server's write landed over its successor's journal.
- [788](bugs/788-killed-mount-cannot-die.md): A mount that was stopped in a stall, and then killed, could never end.
- [789](bugs/789-cut-off-host-answers-from-its-cache.md): A host that reached nobody answered from its cache after a takeover.
- [1150](bugs/1150-sentinel-not-replaced.md): Nothing replaced a mount's sentinel.
- [1151](bugs/1151-sentinel-keeps-the-mount-busy.md): `umount` could find a killed mount busy, with no user left.
- [1152](bugs/1152-trim-lands-in-part.md): A trim across a chunk border can land in part.
- [1153](bugs/1153-cut-off-leaves-writers.md): A second signal left the database answering.
- [1154](bugs/1154-users-that-outlive-a-takeover.md): A database that its mount does not kill answers from its cache.
- [1160](bugs/1160-old-answers-despite-the-lease.md): A host that is cut off can give old answers despite its lease.
- [2020](bugs/2020-stop-of-a-frozen-file-system.md): A stop never ended if the file system was left frozen.
- [2021](bugs/2021-the-search-for-users-harms-the-host.md): In an outage, the search for a mount's users starved the host, and their suspension failed their calls.
- [2022](bugs/2022-unmount-on-a-closed-nbd-connection.md): With the NBD driver, a mount that lost its volume while it unmounted never ended.
- [2023](bugs/2023-twin-containers-share-an-identity.md): Two mounts in different containers could have one identity.
- [2024](bugs/2024-remade-cgroup-runs-unfrozen.md): A cgroup that was made again ran unfrozen for up to 0.1 s.
- [2025](bugs/2025-freeze-during-a-stop.md): A stop never ended if the file system was frozen after it had begun.
- [2027](bugs/2027-detach-under-an-old-manager.md): Under a manager of 0.3.0, `volume detach` did not wait for a plain mount's users.
- [2028](bugs/2028-command-holds-another-mount.md): The command of one mount held up the takeover or the stop of another.
- [2640](bugs/2640-command-after-a-failed-mount.md): With `--json`, a standby started its command after its mount had failed.
- [2641](bugs/2641-unmount-under-a-command.md): A volume was unmounted and released while its command ran.
- [2642](bugs/2642-command-beneath-its-mount.md): A command that was started in its mount point ran on the host's disk.
- [2643](bugs/2643-command-leaves-its-cgroup.md): A command that used `su` was never frozen.
- [2644](bugs/2644-busy-mount-keeps-the-database-down.md): One open file kept a standby's database down for good.
- [2645](bugs/2645-standby-on-a-frozen-file-system.md): A standby never stopped on a frozen file system.
- [2646](bugs/2646-move-to-a-host-that-cannot-start.md): A move to a host whose database could not start was never undone.
- [2647](bugs/2647-nobody-serves-and-health-is-ok.md): Health was ok while no standby ran the database.
- [2648](bugs/2648-standby-without-its-database.md): With the shipped units, a host that lacked the database stood by.
- [2160](bugs/2160-thaw-before-the-shutdown.md): A killed mount's cgroups were thawed before its file system was shut down.
- [1161](bugs/1161-needless-stops-and-waits-of-the-lease.md): A mount's lease causes needless waits.
- [1162](bugs/1162-session-with-no-file-open.md): A session with no file open answered after a takeover.
- [1163](bugs/1163-sentinel-suspends-the-evictor.md): The sentinel held up the shutdown of its file system.
- [1164](bugs/1164-late-evictor-hits-another-mount.md): A slow `mount-evict` shut another mount's file system down.
- [1165](bugs/1165-sentinel-deadlocks-with-sync.md): A killed mount's sentinel deadlocked with `sync`.
- [1500](bugs/1500-many-writers-outlive-a-takeover.md): With many writers, some answered for seconds after a takeover.
- [1501](bugs/1501-waiting-open-after-a-lazy-unmount.md): An open that waited for the lease got old data after `umount --lazy`.
- [1502](bugs/1502-sentinels-death-grants-opens.md): The sentinel's death granted the opens that waited for the lease.
- [1503](bugs/1503-evictor-spares-sessions.md): A takeover that was heard at once spared a session with no file open.
- [1504](bugs/1504-sentinel-at-the-limit-of-tasks.md): At the limit of tasks, an outage killed writers and left readers running.
- [1505](bugs/1505-late-and-missed-by-the-lease.md): An expired lease stopped a large database late, and missed directories and some sessions.
- [1506](bugs/1506-writers-behind-overlayfs-or-a-loop-device.md): Writers behind overlayfs or a loop device outlived a takeover.
- [1507](bugs/1507-runuser-stays-stopped.md): An outage left `runuser` stopped above a writer of two mounts.
- [1560](bugs/1560-system-v-memory-of-another-namespace.md): A takeover killed the sessions of a database in another IPC namespace.
- [1561](bugs/1561-killed-for-a-path.md): A takeover killed a writer whose overlay only seemed to be on the volume.
- [1562](bugs/1562-one-renewal-wakes-a-writer-of-two-mounts.md): One lease's renewal woke a writer of two mounts for a moment.
- [1563](bugs/1563-reader-behind-a-read-only-overlay.md): A reader behind a read-only overlay read old data.
- [1011](bugs/1011-successor-stops-waiting.md): A successor stopped waiting for a close that was on its way.
- [1012](bugs/1012-half-closed-reader-stalls.md): A reader that half-closed stopped every client for a second.
- [1013](bugs/1013-reload-with-a-bad-credential.md): A reload restarted a node on a credential that it had just refused.
- [1014](bugs/1014-reload-check-misses.md): Four mistakes passed a reload's check.
- [1015](bugs/1015-replaced-client-reconnects.md): A replaced client reconnected and wrote over its successor.
- [981](bugs/981-reader-beside-the-original-of-a-clone.md): A reader got old data from the original of a copied disk.
- [982](bugs/982-no-vouch-after-a-pause-or-a-new-manager.md): With one node down, a paused gateway or a new manager can leave a chunk waiting. **Open.**
- [983](bugs/983-old-data-after-an-unnoticed-restore.md): After a restore of memory that no peer notices, an owner or a reader can get old data.
- [984](bugs/984-doubt-beside-a-log-only-voter.md): A replica that is in doubt waits beside a log-only voter. **Open.**
- [1060](bugs/1060-bad-inode-blocks-backups.md): One damaged inode blocked all new backups of a volume.
- [1061](bugs/1061-increment-on-the-damaged-twin.md): An increment could build on the damaged one of two twins.
- [790](bugs/790-restart-refused-needlessly.md): A service's restart was refused although the volume had had no other owner.
- [1062](bugs/1062-delete-during-a-dispute.md): An attached volume could be deleted while a node disputed the metadata.
- [1063](bugs/1063-unmade-replica-and-a-late-node.md): A chunk that one node never made waits if another misses the recovery.
- [1064](bugs/1064-twin-without-a-manager.md): A duplicate node on an empty disk is accepted if it starts while no manager answers.
- [1065](bugs/1065-returned-disk-and-a-long-timeout.md): With a long `peer_timeout`, a disk that returns after two were gone waits for an operator.
- [1100](bugs/1100-fork-of-released-entries.md): A chunk waits if each branch of a fork has released a command of its own.
- [1101](bugs/1101-write-and-cancellation-on-two-branches.md): A write on one branch of a fork passes for its cancellation on the other.
- [1102](bugs/1102-forks-that-a-resync-hid.md): Forks that went unseen, or that a resync left in place.
- [1840](bugs/1840-resync-of-a-merged-layer.md): A resync from a leader that had yet to apply a snapshot's deletion could undo writes on its follower.
- [1103](bugs/1103-snapshot-in-another-slot.md): A replica that has a snapshot in another slot is erased without a guard.
- [1104](bugs/1104-walks-through-a-fork-that-fail.md): Four walks through a fork fail.
- [1300](bugs/1300-format-misses-foreign-data.md): `node format` overwrote data that it had not looked at.
- [1301](bugs/1301-store-in-memory-behind-a-file-system.md): A store in memory went unnoticed behind FUSE, a network, btrfs or an overlay.
- [1302](bugs/1302-etcd-in-the-clear.md): A manager sent its metadata across a network in the clear, unasked.
- [1320](bugs/1320-read-outage-leaves-no-leader.md): Read errors that had passed left a chunk without a leader.
- [1321](bugs/1321-reload-ends-server-or-empties-node.md): A reload could still end a server, or start a node empty.
- [1322](bugs/1322-restart-forgets-hidden-leaves.md): After a restart, a trim could take room that it had not paid for.
- [1323](bugs/1323-format-stops-at-small-device.md): `node format` formatted some disks and then failed on a small one.
- [1324](bugs/1324-repair-by-checksums-without-cache.md): A repair by checksums mostly failed if the index had no cache.
- [1325](bugs/1325-killed-beside-a-hung-disk.md): A server that is killed while a disk hangs cannot start its sound disks. **Open.**
- [1303](bugs/1303-rebuild-beside-fast-disks.md): A flooded chunk is rebuilt very slowly onto a disk that is far slower than the others. **Open.**
- [1304](bugs/1304-idle-chunk-beside-a-one-way-cut.md): A chunk can stay without a leader beside a one-way cut during a move.
- [1305](bugs/1305-mount-waits-for-anothers-device.md): A new mount waited for another volume's stalled device.
- [1306](bugs/1306-rebuild-of-a-later-layer-loops.md): An interrupted rebuild can loop if most of the data is newer than the oldest snapshot.
- [1400](bugs/1400-fork-seen-late.md): A fork that is seen late leaves one replica without a write.
- [1401](bugs/1401-leader-gives-way-in-vain.md): A leader that cannot send long messages gave way in vain beside an untrusted voter.
- [1402](bugs/1402-promises-without-blocks.md): A node promised room that its file did not have.
- [1307](bugs/1307-seeds-that-stall-beside-a-broken-node.md): In the simulator, a chunk can stall beside one untrusted replica and a node that fails in part.
- [1308](bugs/1308-no-advice-beside-a-hung-follower.md): `status` gave no advice for an untrusted replica beside a hung follower.
- [1309](bugs/1309-tcp-fence-by-address.md): Over TCP, a replaced NBD client can still win, and a lone one can be locked out.
- [1480](bugs/1480-growth-confirmed-a-report-late.md): A growth was confirmed one report late.
- [1481](bugs/1481-restored-gateway-waits-in-a-seed.md): A gateway kept a dead connection for as long as any disk nearby was busy.
- [1310](bugs/1310-log-only-replica-is-mended.md): A log-only replica can begin a mend that never ends.
- [1311](bugs/1311-format-skipped-the-lease.md): `mount --format` did not wait for the old host's lease.
- [1520](bugs/1520-xfs-refuses-its-own-uuid.md): A takeover of XFS on the same host failed after it had stopped the database.
- [1521](bugs/1521-pages-that-disagreed.md): Pages of the manual disagreed.
- [1420](bugs/1420-checkpoint-under-an-older-note.md): A resync's checkpoint could pass for one of an older term history.
- [1421](bugs/1421-full-thin-volume.md): A node stops when the pool of its thin volume is full. **Open.**
- [1522](bugs/1522-lost-entries-of-a-vote.md): A candidate waited up to 40 s for entries that nobody would send again.
- [1462](bugs/1462-damage-that-passes-for-torn.md): A damaged batch header, or last page of the journal, passes for a torn one. **Open** for whole blocks.
- [1463](bugs/1463-older-disk-not-compared.md): A manager let a disk be trusted that it had heard to be newer.
- [1464](bugs/1464-vouch-at-a-new-address.md): An owner vouched for a copy of a disk at a new address.
- [1465](bugs/1465-move-that-ended-unheard.md): Plain trust could revive the old members of a move that had ended unheard.
- [1466](bugs/1466-older-copies-that-pass.md): Some older copies of a disk were not held to its last report.
- [1610](bugs/1610-move-ends-the-refusal-of-older-copies.md): A repair or a drain ends the refusal of three older copies, and old data is served.
- [1611](bugs/1611-stale-witness-of-two-older-copies.md): Two older copies and a third replica that is behind serve old data with no warning.
- [1612](bugs/1612-earlier-discard-covers-a-later-loss.md): An earlier `node discard-lost-writes` gives up the writes of a later loss too.
- [1613](bugs/1613-remove-gives-up-a-kept-replica.md): `node remove` gives up a replica that was kept after a trust, and `status` advises it.
- [1614](bugs/1614-second-restore-passes-plain-trust.md): `node trust` accepts an older copy of a disk if a still older one has run before it.
- [1615](bugs/1615-kept-replica-blocks-a-repair.md): A replica that was kept after a trust blocks its chunk's repair onto that node.
- [1467](bugs/1467-garbled-change-confirmed.md): A change that was garbled on its way to etcd was confirmed.
- [1468](bugs/1468-hidden-loop-file.md): A loop device whose file could not be followed passed for durable.
- [1470](bugs/1470-resumes-beyond-the-proof.md): A resume loses writes in cases that its proof does not cover.
- [1960](bugs/1960-detach-fences-an-owner-that-reaches-the-nodes.md): A plain detach fenced an owner that still reached the nodes.
- [1961](bugs/1961-a-change-succeeds-before-nodes-have-it.md): A change succeeded before any node had it.
- [1962](bugs/1962-owner-newer-than-the-metadata.md): An owner that was newer than the metadata was ignored.
- [1963](bugs/1963-takeover-from-an-unheard-owner.md): A takeover overrode an owner that reached no manager.
- [2380](bugs/2380-owner-finds-a-relay-too-late.md): The owner of a large volume found a node that relays too late.
- [2381](bugs/2381-last-handover-only-in-memory.md): A power cut ended the nodes' copies of the last handover.
- [2382](bugs/2382-trust-refused-after-a-start.md): `node trust` was refused just after a node's start.
- [2386](bugs/2386-dead-connections-in-turn.md): A resumed gateway's dead connections took 7 s each.
- [2387](bugs/2387-trust-overrules-an-owner.md): A trust overrules an owner that knows a disk to be old. **Open.**
- [2388](bugs/2388-resume-beside-a-dead-manager.md): `--resume` after a power cut takes over 10 s if the missing server held a manager.
- [2383](bugs/2383-missed-upgrade-needs-a-manager.md): Only a manager could tell a node of an upgrade.
- [2385](bugs/2385-vouch-waits-for-a-broken-leader.md): A vouch for four kept waiting for a leader that failed in part.
- [2400](bugs/2400-copies-together-fill-the-nodes.md): Copies that started together filled the nodes.
- [2240](bugs/2240-owner-that-reaches-no-node.md): An owner that reached only the managers stalled readers and repair.
- [1700](bugs/1700-restored-voter-gives-up-its-blocks.md): A restored voter that was vouched for gave up its blocks beside a log-only one.
- [1701](bugs/1701-resync-stores-a-snapshot-again.md): A resync stored a snapshot's data a second time, and could fill the follower.
- [1702](bugs/1702-missed-trim-of-written-zeroes.md): A follower that misses a trim of written zeroes can keep their space. **Open.**
- [1740](bugs/1740-advice-names-a-dead-node.md): The advised trust of two older copies named a node that was down.
- [1741](bugs/1741-stray-replica-of-a-new-chunk.md): A stray replica of a new chunk panicked the manager.
- [1760](bugs/1760-verify-skips-a-snapshot.md): `volume verify` said ok without comparing a snapshot.
- [1570](bugs/1570-successor-that-only-reads.md): A replaced NBD client overwrote a successor that had reconnected and only read.
- [1571](bugs/1571-silent-successor.md): A replaced NBD client overwrote a successor that was silent.
- [1572](bugs/1572-lone-client-locked-out.md): A lone NBD client that returns to an earlier address can be locked out. **Open.**
- [1590](bugs/1590-successor-whose-connection-has-closed.md): A replaced NBD client without a name can overwrite its successor's data once that one's TCP connection has closed.
- [2161](bugs/2161-lookalikes-with-the-printed-name-or-after-a-restart.md): A replaced NBD client overwrote its successor if both had the printed name, or after a restart of the gateway.
- [2162](bugs/2162-gateway-address-moves.md): A gateway whose address had moved to another host served replaced NBD clients. **Open.**
- [2241](bugs/2241-loser-of-a-race-exits.md): A standby that had lost a race exited at the winner's clean stop.
- [2242](bugs/2242-maintenance-blocks-a-rebuild.md): Maintenance of one node blocked the rebuild of another, and status did not say so.
- [2243](bugs/2243-drain-waits-for-a-dead-voter.md): Beside a dead node, a drain and a repair waited for each other.
- [1580](bugs/1580-trim-frees-nothing.md): On a full cluster, the trim that would make room waited for a stalled write.
- [1581](bugs/1581-split-trim-lands-in-part.md): A trim that is split to make room can land in part.
- [1582](bugs/1582-salvage-skips-a-trim.md): A salvage from a log-only replica skipped changes across chunk borders.
- [1583](bugs/1583-trim-holds-up-healthy-chunks.md): A trim that reaches a chunk without a majority holds up its healthy chunks.
- [1523](bugs/1523-probe-waits-for-an-intent.md): A trim across borders never ended if a leader changed meanwhile.
- [1524](bugs/1524-older-recovery-hears-nobody.md): The older program's `manager recover` said that no node had reported.
- [1780](bugs/1780-trim-refused-beside-a-resync.md): A trim can get ENOSPC although no disk is full.
- [1800](bugs/1800-mount-point-left-at-the-limit-of-tasks.md): A mount near its limit of tasks left the mount point that it had made.
- [1801](bugs/1801-upgrade-fills-a-node.md): The upgrade's steps did not say that it can make a nearly full node full.
- [1802](bugs/1802-btrfs-options-beside-another-mount.md): `mount --force` refused options of btrfs beside any other mount.
- [1525](bugs/1525-seeds-that-fail-after-standby-room.md): A node whose reads hang can be elected again after a trust of the other two.
- [1720](bugs/1720-node-without-peers-cannot-discard.md): A node whose replicas had all been replaced could not discard them.
- [1721](bugs/1721-simulator-awaits-a-refused-drain.md): The simulator waited for a drain that the manager had refused.
- [1803](bugs/1803-one-renewal-wakes-a-reader-of-two-mounts.md): One lease's renewal let a reader of two mounts read old data from the other.
- [1820](bugs/1820-own-term-forgotten.md): A replica that had shortened its term history seemed to have diverged.
- [1821](bugs/1821-forgotten-term-beside-a-log-only-replica.md): A very old disk does not rejoin beside a log-only replica. **Open.**
- [1822](bugs/1822-roll-call-waits-for-unstorable-writes.md): Two full replicas wait for the unanswered writes of a leader that gave way. **Open.**
- [1860](bugs/1860-trust-that-no-leader-reported.md): A replica with lost writes was destroyed if no leader had reported the trust.
- [1980](bugs/1980-advised-trust-leaves-two-older-copies.md): With two of three older copies dead, the advised trust did not end the refusal.
- [1981](bugs/1981-advised-trust-is-refused.md): The trust that `status` advised was refused for a node that kept a replaced replica.
- [1982](bugs/1982-floor-hides-a-missed-trust.md): A replica that had only entered the period of a trust was destroyed unexamined.
- [1983](bugs/1983-slow-election-after-a-trust.md): Beside a hung leader, the election after a trust could take over 2 s.
- [1984](bugs/1984-newcomer-elects-with-a-superseded-original.md): A newcomer can form a majority with the original of a copied disk.
- [1985](bugs/1985-late-election-after-a-trust.md): Beside a hung leader that hands over, the election after a trust is now and then late.
- [1986](bugs/1986-clone-of-a-learner.md): A voter could elect with the original of a learner's copied disk.
- [2140](bugs/2140-readmitted-on-an-early-round.md): A copy of a disk was readmitted on a round from before the voters had met it.
- [1804](bugs/1804-btrfs-takeover-on-one-host.md): A takeover of btrfs hangs while a busy mount of it on the same host is cut off. **Open.**
- [1805](bugs/1805-resync-copies-zero-sectors-up.md): A resync can store a snapshot's data twice if single sectors of it were overwritten with zeroes. **Open.**
- [1703](bugs/1703-stalls-of-the-final-soak.md): In the simulator, about 1 seed in 440 stalls after several faults at once. **Open.**
- [1781](bugs/1781-blocked-trims-fail-in-turn.md): On full disks, many overlapping trims that wait for a stalled write are refused only one at a time.
- [1806](bugs/1806-stores-outgrow-the-scale-test.md): A store takes more disk space than `make scale` allows, so that check fails.
- [1900](bugs/1900-displaced-ids-hide-a-peers-own.md): A peer did not name a clone's latest run if it was first told of two others.
- [1901](bugs/1901-released-reserve-frees-no-write.md): Stores that filled without standby room gain no write from their reserve. **Open.**
- [2040](bugs/2040-urgent-writes-gain-when-waived.md): In the waived mode, a flood of urgent writes got more than its share.
- [2280](bugs/2280-rebuild-searches-every-layer-again.md): A rebuild searched all the layers below each layer again.
- [2300](bugs/2300-late-gateway-keeps-itself-late.md): A gateway on a busy host kept itself late.
- [2460](bugs/2460-size-stays-off-after-writes-end.md): A volume's reported space stayed up to 3% off after writes had ended.
- [2740](bugs/2740-signal-breaks-the-nbd-device.md): On Linux 6.12 with an I/O scheduler, a signal to a writer broke the NBD device.
- [2741](bugs/2741-mount-evicts-the-next-volume.md): A mount shut down another volume that had got its device.
- [2742](bugs/2742-resize-in-a-stall-hangs-the-driver.md): A resize during a stall, and then the volume's loss, hung the host's NBD driver.
- [2743](bugs/2743-writers-outlive-a-killed-mount.md): Writers could not be killed after a mount was killed with all its processes.
- [2744](bugs/2744-resumed-node-stays-down.md): A node that was stopped and then resumed from an image was listed as down for good.
- [2461](bugs/2461-snapshot-during-a-move.md): A snapshot during a planned move left no host running the database.
- [2462](bugs/2462-format-after-a-kill.md): A format after a killed one erased what had been written in between.
- [2463](bugs/2463-readers-wait-after-healing.md): A reader waits for good on a disk position that the manager has forgotten. **Open.**
- [2540](bugs/2540-duplicate-beside-a-node-that-has-not-joined.md): A duplicate node was accepted beside an original that had joined no cluster yet.
- [2541](bugs/2541-duplicate-reads-only-the-first-message.md): At level 3, a duplicate with the address of a running node stopped that node.
- [2542](bugs/2542-slow-leader-beside-a-recovered-peer.md): A slow leader kept its chunks while a peer that had recovered still counted as slow.
- [2543](bugs/2543-snapshot-stalls-a-sound-neighbour.md): A snapshot stalls writes to a sound chunk beside one without a majority. **Open.**
- [2560](bugs/2560-second-older-copy-looks-lone.md): A gateway gave up its evidence against the second of two older copies, and read old data.
- [2562](bugs/2562-new-manager-forgets-positions.md): A new manager has forgotten how far the disks had got in the last 10 s.
- [2680](bugs/2680-detach-ignores-the-handover.md): A forced detach did not wait for a live owner's handover.
- [2681](bugs/2681-accepted-loss-covers-later-writes.md): An accepted loss also gave up what the owner wrote afterwards.
- [2682](bugs/2682-reader-waits-after-an-accepted-loss.md): After an accepted loss, readers waited.
- [2683](bugs/2683-another-disk-erases-the-position.md): A run on another disk erased the position of the first.
- [2684](bugs/2684-last-period-of-an-era.md): A trust in an era's last period passed for a vouch.
- [2580](bugs/2580-used-vouch-blocks-trust.md): A vouch that had served long ago kept a node from being trusted in advance.
- [2570](bugs/2570-clients-from-before-the-upgrade.md): An NBD client from before `cluster upgrade` was unknown on another host, and overwrote its successor.
- [2571](bugs/2571-note-refused-twice.md): A note that was refused twice during an upgrade broke the gateway.
- [2572](bugs/2572-outdated-copy-bars-the-writer.md): The managers' outdated list of NBD clients barred the true writer.
- [2573](bugs/2573-filter-fills-across-outages.md): The filter of replaced NBD clients fills across outages, and refuses new names. **Open.**
- [2561](bugs/2561-older-copies-found-in-turn.md): A chunk served old data after its two older copies had been found one after the other.
- [1902](bugs/1902-drain-beside-a-node-that-cannot-call.md): A drain beside a node that cannot call can hold up writes for over 2 s. **Open.**
- [1940](bugs/1940-rebuild-gains-little-between-deletions.md): A rebuild can gain little while snapshots are deleted every second.
- [1941](bugs/1941-backlog-of-long-writes-misses-the-bound.md): In one seed, a backlog of long writes across a border outlasts the simulator's bound. **Open.**
- [1920](bugs/1920-power-cut-beside-a-log-only-voter.md): After a power cut, a chunk with a full, log-only replica can wait. **Open.**
- [1921](bugs/1921-long-write-waits-on-empty-stores.md): On empty stores, a long write waits 0.3 s beside short ones. The test was wrong.
- [2120](bugs/2120-forgotten-snapshot-called-deleted.md): A leader that had forgotten a snapshot told its readers that it was deleted.
- [2121](bugs/2121-snapshot-cut-twice.md): An owner that was resumed with its replicas could give a snapshot other bytes.
- [2122](bugs/2122-a-little-spare-room-admitted-a-flood.md): A little spare room admitted any number of entries without a payload.
- [2320](bugs/2320-witness-to-the-loss-of-an-applied-write.md): A voter agreed to a term history that skipped a write which it had applied.
- [2321](bugs/2321-three-stalls-after-a-resume.md): Three stalls after a resume that nobody noticed.
- [2322](bugs/2322-readmitted-without-its-echo.md): A witness that had restarted could be readmitted without what it had agreed to.
- [2323](bugs/2323-holder-confirms-a-stale-read.md): The holder of a forgotten write confirmed a resumed owner's stale read.
- [2360](bugs/2360-bad-sector-under-a-torn-append.md): One bad sector under a torn append kept a whole store shut.
- [2361](bugs/2361-overwrites-crawl-on-nodes-that-are-all-but-full.md): Overwrites crawled on nodes that were all but full.
- [2620](bugs/2620-standby-follows-a-renamed-volume.md): A standby ran a renamed volume with the live log.
- [2621](bugs/2621-old-metadata-deletes-a-renamed-volume.md): Old metadata deleted a volume by its former name.
- [2622](bugs/2622-recovery-names-the-deleted-volume.md): A recovery gave the live volume's name to a deleted one.
- [2623](bugs/2623-clone-cannot-resume-after-a-rename.md): A clone could not resume once its source was renamed.
- [2624](bugs/2624-driver-deletes-a-rescued-volume.md): The CSI driver deleted a volume that a bound claim used.
- [2625](bugs/2625-group-restore-after-a-recovery.md): A group's restore could not be repeated after a recovery.
- [2600](bugs/2600-resumed-copy-undoes-rekey.md): A resumed clone took back a `rekey`.
- [2601](bugs/2601-deleting-a-backup-locks-the-others.md): Deleting one backup locked the others.
- [2602](bugs/2602-rename-strands-backups-on-the-old-key.md): Backups from before a rename never took a new key.
- [2603](bugs/2603-resumed-backup-keeps-the-old-key.md): A backup that was resumed after a `rekey` had only the old key.
- [2604](bugs/2604-text-passes-for-a-raw-key.md): Text passed for a raw key.
- [2605](bugs/2605-manager-presents-a-volume-as-plain.md): A manager could make a client write plain text.
- [2606](bugs/2606-key-command-has-signals-blocked.md): A mount ran `key_command` with signals blocked.
- [2607](bugs/2607-prune-breaks-groups.md): Pruning kept halves of a group's nights, and deleted the whole ones.
- [2608](bugs/2608-prune-misses-an-earlier-name.md): After a rename, pruning reached the old backups under neither name.
- [2609](bugs/2609-uploads-have-no-checksum.md): Uploads had no checksum.
- [2700](bugs/2700-a-clone-writes-the-live-log.md): A staging clone writes into the live database's log.
- [2701](bugs/2701-a-rollback-spoils-the-archive.md): A rollback spoils the archive of the log.
- [2702](bugs/2702-the-old-copy-still-starts.md): The copy from before the move still starts.
- [2703](bugs/2703-a-second-paste-destroys-a-key.md): A second paste destroys a key, or a member of etcd.
- [2704](bugs/2704-an-interrupted-copy-is-started.md): An interrupted copy of a data directory is started.
- [2705](bugs/2705-a-frozen-host-holds-its-clients.md): A frozen host holds its clients.
- [2720](bugs/2720-level-3-changed-after-its-release.md): Messages of level 3 changed after 0.4.0 was released.
- [2722](bugs/2722-named-client-behind-a-proxy.md): A name did not protect a client behind a proxy to a Unix socket.
- [2723](bugs/2723-fenced-gateway-erases-clients.md): A fenced gateway erased its successor's file of clients.
- [2724](bugs/2724-no-writer-after-an-outage-in-the-attach.md): An outage of the managers during `attach --listen` barred every writer for good.
- [2725](bugs/2725-resumed-manager-repeats-a-revision.md): A resumed manager gave out an epoch, or a volume's id, a second time.
- [2726](bugs/2726-answer-to-a-forgotten-request.md): A resumed gateway took the answer to a forgotten request for its own.
- [2727](bugs/2727-raise-cuts-off-mounts.md): A raise of the level cut off every running mount's own process.
- [2728](bugs/2728-raise-locks-out-standbys.md): A raise of the level locked out every standby.
- [2729](bugs/2729-resumed-manager-hands-out-an-old-size.md): A resumed manager hands out a volume at its old size.
- [2760](bugs/2760-old-metadata-prunes-a-renamed-volume.md): Old metadata pruned a volume's backups by its former name.
- [2761](bugs/2761-prune-when-a-volume-joins-a-group.md): When a volume joined a group, pruning deleted every whole night.
- [2762](bugs/2762-clone-forgets-encryption.md): A clone and a rename erased a host's knowledge that a volume is encrypted.
- [2763](bugs/2763-standby-stays-out-under-an-old-manager.md): Under a manager of 0.4.0, a standby stayed out after a rename was undone.
- [2764](bugs/2764-group-restore-after-a-rekey.md): A group's restore could not be repeated once its source had a new key.
- [2770](bugs/2770-remade-cgroup-forgets-its-mounts.md): A command did not hold a mount whose cgroup had been made again.
- [2771](bugs/2771-renamed-mount-point.md): A command went on after its mount point was renamed.
- [2772](bugs/2772-outage-kills-an-older-mount.md): An outage killed a mount of 0.4.0 that shared a cgroup with a newer one.
- [2773](bugs/2773-versions-in-random-order.md): `cluster versions` listed gateways in a random order.
- [2800](bugs/2800-cut-journal-passes-for-its-end.md): Damage in the middle of a journal passed for its end.
- [2801](bugs/2801-recovery-trusts-a-cache.md): A recovery took a failed write for durable, because a cache still had it.
- [2802](bugs/2802-failed-disk-comes-back.md): Without an option, a failed disk was used again at the next start.
- [2803](bugs/2803-left-out-write-dropped-in-silence.md): A replica that returned with a write which a trust had left out dropped it in silence.
- [2804](bugs/2804-store-beneath-its-mount-point.md): A node whose disk was not mounted made a new store on the root file system.
- [2805](bugs/2805-loop-device-stays-write-through.md): A killed mount's loop device stays write-through if it is detached by hand. **Open.**
- [2806](bugs/2806-torn-recovery-forgets-the-cut.md): A power cut during a recovery made it forget the cut that it had found.
- [2807](bugs/2807-bad-free-sector-delays-each-start.md): A bad sector in free space delayed every start by 5 s.
- [2808](bugs/2808-store-beneath-a-disguised-mount-point.md): A store was still made beneath some disks that were not mounted.
- [2820](bugs/2820-growth-passes-a-groups-cut.md): A growth passed a group's cut.
- [2821](bugs/2821-rollback-mixes-two-instants.md): A rollback mixed two instants.
- [2822](bugs/2822-rollback-changes-a-readers-bytes.md): A rollback changed the bytes under a reader.
- [2823](bugs/2823-the-list-of-readers-has-gaps.md): A rollback or a rename overlooked a reader that was reporting.
- [2824](bugs/2824-salvage-undoes-a-rollback.md): A salvage had what a rollback undid.
- [2825](bugs/2825-new-manager-skips-the-first-relays.md): A new manager did not wait for the first relays.
- [2830](bugs/2830-old-reader-passes-the-fence.md): A reader of 0.4.0 passed a rollback's fence.
- [2831](bugs/2831-salvage-from-a-replica-that-missed-a-rollback.md): A salvage undid a rollback that its replica had missed.
- [2840](bugs/2840-balance-beside-a-mute-voter.md): A leader handed over for balance into an election that waited for a voter.
- [2841](bugs/2841-resync-erases-a-branch.md): A resync erased the odd branch of a fork, unseen.
- [2842](bugs/2842-answer-to-an-earlier-life.md): An answer to a leader's earlier life confirmed a read.
- [2843](bugs/2843-leader-keeps-an-unwitnessed-write.md): A leader that lost one follower and the gateway kept the lead.
- [2844](bugs/2844-recovery-fences-the-live-owner.md): A recovery fenced the live owner.
- [2845](bugs/2845-one-long-write-hides-a-slow-disk.md): One long write hid a slow disk.
- [2860](bugs/2860-gateway-takes-a-queue-for-a-loss.md): A gateway took a queue for a loss.
- [2861](bugs/2861-new-work-starves-old.md): A node took on new work faster than it read the work that had begun.
- [2862](bugs/2862-long-turns-fail-path-checks.md): A loop with long turns failed the checks of the path to it.
- [2863](bugs/2863-overload-moves-leaders.md): Overload moved leaders, and three nodes never stretched their timeouts.
- [2864](bugs/2864-vouch-for-a-queue.md): An owner vouched because a write had waited in a queue.
- [2865](bugs/2865-vouches-postpone-an-election.md): Repeated vouches put an election off for ever.
- [2880](bugs/2880-resync-refused-after-a-resume.md): A resumed follower refused every resync.
- [2890](bugs/2890-gateway-waits-for-a-thread-that-never-started.md): A gateway that was short of descriptors waited for a thread that had never started.
- [2891](bugs/2891-no-advice-after-a-move-is-called-off.md): `status` gave no advice for an untrusted voter whose move had been called off.
- [2894](bugs/2894-damaged-leader-finds-its-broken-path-late.md): A new leader with damage was late to find that its large packets were lost.
