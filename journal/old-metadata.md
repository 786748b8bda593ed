# Old, damaged and lost metadata

## The problem
Epochs and volume ids were counters in the managers' metadata. An independent review showed three failures on real processes.
One flipped bit made redb fall back a commit, an epoch was issued twice, and the new owner's writes were acknowledged as duplicates
of the old owner's. A restored backup did the same. After another restore a new volume got an old id, and read that volume's data.
[docs/metadata.md](../docs/internals/metadata.md) describes what replaced this.

## Identities
| Option | Outcome |
|---|---|
| A random attachment id beside the epoch, checked for equality | Not built. Two owners with one number could each hold some chunks, so the protocol would need a new rule for ties. |
| A random id as the low part of the epoch | **Chosen.** Epochs stay unique and ordered, so the protocol did not change. An epoch is 8 bytes larger. |

The random part is the id of the manager's timeline, and not a draw for each attachment. One timeline never repeats a number, so
that is enough, and the manager's decisions stay deterministic for the simulator. Volume ids are counted from the same id. It has 52
bits, so that ids stay exact in JSON parsers that use floating point.

## Noticing old metadata
| Option | Outcome |
|---|---|
| Nodes remember the highest revision | Not built. Restored metadata goes on counting, and passes that revision. |
| Wait for every node before acting | Not built. Among 600 nodes some are always down. |
| Nodes remember a timeline and a revision, and refuse what does not include it | **Chosen.** It needs no waiting, and costs each node about one small synced write a second while the metadata changes. |

That protects what nodes do. It does not protect what a gateway is told before any node that knows better has reported, which is why
a volume must also be confirmed by the nodes of its first chunk.

## What went wrong on the way
- **A later epoch in a replica stopped the manager at first.** The simulator's fuzz test failed at seed 0: without TLS, one client that
  invents an epoch then stops the control plane for everyone. The manager now takes that epoch as the volume's, with an unknown owner.
- **Replicas first reported only the epoch that they had applied.** Just after a restart that is an earlier one, so a test on real
  processes saw a number repeated. That is safe, but the new owner may be the one that is fenced. They now report fences in their logs too.
- **Checksums in the records were not enough for redb.** With its default commit, a flip in byte 65 of a crashed file returned the
  previous value without an error. Two-phase commits end that. Other flips make redb 5.0.1 panic before it verifies anything, and a
  release build aborts, so a child process opens the file first.
- **Old metadata could choose its own majority** (3 of the first 5,200 seeds). It moved chunk 0 to a node that knew nothing, confirmed
  the volume there, and gave out a smaller size. Chunk 0 now stays in place until its volume is confirmed.
- **A chunk was founded twice** (2 seeds): one node had obeyed a growth that was then lost, and the volume grew again onto other nodes.
  New chunks are now withheld until the growth is confirmed.
- **Replicas that never joined were left behind** after a recovery (2 seeds), because their serials were given out again or not at all.
- **Nodes stayed with a manager that was cut off from etcd**, since it answered their heartbeats. Confirmation would have made that block
  every attach at the new manager. Found by reading; such a manager now marks its answers, and callers move on.

An independent review on real processes then found four more, each now a test in `parvol/tests/metadata.rs`:

- **A deleted volume got its name back.** The name went to the volume with more replicas, and all three nodes had missed the deletion.
  A volume now records the revision at which it was made, and the later one has the name.
- **A clean-shutdown mark outlived its node's start**, and an image then lost an acknowledged write. A recovery that changed nothing, and
  a manager on mislaid metadata, had both answered "no mark". The first now removes the mark, and the second does not answer.
- **A volume whose nodes had missed a recovery stalled**, because their orders listed no peers. They now keep the peers that they have.
- **A chunk that was not found was reported as three replaced disks**, and old metadata still gave each volume a health in the metrics.

The same review found these, which are now tests too:

- **A recovery destroyed more than it had to.** It took any error in opening the file for damage, overwrote the file that the last
  recovery had kept, and replaced sound metadata if only another cluster's nodes called. It also said nothing of a volume whose nodes were all down.
- **An owner that only the logs remembered blocked an attach, but was not listed and could not be detached.** The manager now keeps the
  latest reported epoch of each volume in memory, and every view uses it. Looking through the reports each time would walk every replica.

Following up a doubt about confirmation found two more. A new manager counted a size that a node had in memory only. And a node could
report the version of a growth before the size was durable, when a write to another chunk fell between the two saves. After a crash in
that moment and a loss of metadata, a volume could have come back smaller than a gateway had seen it. A node now says whether it is
still saving orders, and reports the version of a growth only when the size is durable.

## Evidence that the checks can fail
A quarter of the simulator's seeds follow each storm with metadata that is restored, falls back a commit or is lost, while some nodes
cannot reach the manager. With one defence switched off, in seeds 0 to 299 of short plans:

| Switched off | Seeds that failed | Of those, with the wrong answer that the test demands |
|---|---|---|
| Random timelines and the comparison of versions, as before this work | 113 | 36 read wrong data |
| The comparison of versions | 48 | 17 gave a gateway a smaller size |
| Confirmation before a gateway is told of growth | 4 | 4 gave a gateway a smaller size |

With the defences on, 3,000 seeds of that quarter passed (every fourth from 1,005,471), which is 80 virtual hours.

The model has no manager, so there old metadata is a takeover whose epoch repeats a number. With epochs compared by number alone,
the search `old-metadata` finds a stale read and a fenced owner that is let read.

## Confirmation during a move
While chunk 0 is being moved, confirmation needs a majority both of its voters and of its target. A silent new node used to excuse the
second. A seed then confirmed a growth by the leaving node and one other, ended the move under restored metadata, and told a gateway the
old size. Without the excuse, a volume could not be attached while the new node and one of the two that stay were both down, although its chunk served.

| Option | Outcome |
|---|---|
| Raise the chunk's generation with each growth, so that the group's log exposes old metadata | Not built. The move could still end with two members that never stored the size, and a recovery from those two would shrink the volume. |
| Call the move off | **Chosen.** The chunk returns to the voters that it has, and any later member is made with the new size. It wastes the copy so far. |

An independent review found two more gaps by reading. A new node whose disk had been replaced was still excused, though the old disk can return and
end the move. And a group that had not yet committed the latest target could end at an earlier one, of which no majority had been asked. Now nothing
is excused, and the group must have committed the record's generation.

## What remains
- A volume that grew in the moment before the metadata was lost has chunks that no node made. A recovery cannot tell that from nodes that
  are silent, so it needs the operator's `--no-other-nodes`.
- A clean-shutdown mark outlives a node's start under old metadata, if the present metadata is put back and that run never reports to it.
  An outdated manager could refuse to answer, but it may not yet know that it is outdated, and nodes could then not restart under it.
  No rule in the manager is enough: an image and a backup from the same stop look exactly like an honest restart. [format.md](../docs/internals/format.md) states the limit.
- A recovery has not been measured on hundreds of nodes.
