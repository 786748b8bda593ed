# A layer is named by the slot of its freeze, and the owner cuts each chunk without waiting for the others

**The problem.** The store can [freeze a chunk's map](layers.md). A snapshot also needs three replicas to freeze the same contents, and all chunks to freeze the same instant.
Three things are in the way. Entries are applied out of order. Checkpoints are fuzzy, so a replay meets blocks from its own future. And a resync sends today's blocks
to a follower that may not have applied a freeze, which would put later writes into its snapshot without any sign. [The protocol](../docs/internals/protocol.md#snapshots) has the result.

## The choices
| Question | Options | Choice |
|---|---|---|
| Who orders the cut | The manager, with a pause of the whole volume; two phases among the leaders; or the owner. | The owner, which alone knows which writes were answered before others were sent. Each chunk waits only for its own earlier changes, so the log's chunk never waits for 199 others. |
| When a chunk is frozen | All at once, or as needed. | As soon as a later change needs it, and otherwise eight at a time. |
| A detached volume | A freeze without an epoch, or a new epoch. | A new epoch, whose fence ends the last owner's late writes and resolves its intents. No owner is recorded, so an attach need not wait. |
| An owner that dies halfway | Its successor finishes, or the snapshot is dropped. | Dropped, unless every chunk has it. The successor's fence lets in writes that the first chunks' freezes came before. |
| Replay over a freeze | An exact checkpoint at each freeze, or a layer for each slot. | Each entry goes to the layer of its slot. An exact checkpoint would stop applying until a sync, and a half-done resync would still be fuzzy. |
| Resync | Each snapshot whole, or each layer's own changes, oldest first. | The changes. An empty disk is sent each block once, and shares it as the leader does. |
| Who deletes | The owner, or the leaders. | The leaders, told by the node spec. It needs no owner, no epoch and no room. |
| The id | Random, or ordered. | The metadata's revision, with 16 bits of its timeline. One number in each chunk then refuses every late freeze of a deleted snapshot. |
| Where the list is kept for a recovery | With every replica, or with one chunk. | Chunk 0. A snapshot is reported only once a majority of that chunk has stored the list. |
| A journal that was not closed | `noload`; device-mapper; or an overlay in the gateway. | An overlay in a sparse memory file, sealed after the mount. `noload` would hide files that were synced. |

## The models
| Model | Bounds | States |
|---|---|---|
| Layers | 4 entries, 2 replicas, 3 upsets; and 3, 3, 3 | 888,568; 1,916,832 |
| | 5, 2, 3; and 4, 3, 3 | 9,424,500; 38,751,680 |
| Cut | 2 writes; 3 writes | 336,911; 7,737,311 |

Each of thirteen planted mistakes has a counterexample. `ResyncIgnoresLayers` is the resync as it was before snapshots. The simulator catches that one in the shipping code too, and `WritePassesFreeze`.
One of 710 seeds with snapshots found [bug 302](bugs/302-repair-across-a-deletion.md). The next 700, from 1000000000550, passed.

## What it costs
A release build, three nodes of `parvol dev` with their stores on tmpfs, and fio over NBD. The load is 1,000 appends and 12,000 pages a second, all of 16 KiB, on 200 chunks of 64 MiB.
The pages follow `zipf:1.2`. Runs last 2 or 3 s, so the ranges are wide, and tmpfs shows the software's cost alone.

| | Without | With | Goal |
|---|---|---|---|
| `snapshot create` under that load | | 0.02 s | 0.5 s |
| The longest append in a run that takes one | 0.6 to 2.8 ms | 0.6 to 1.7 ms | 5 ms |
| The log's p99 with 20 snapshots | 0.53 to 0.92 ms | 0.28 to 1.16 ms | 1.25x |
| The same while one is deleted | 0.53 to 0.92 ms | 0.29 to 0.86 ms | 2x |
| Read p50 through 20 snapshots | 75 to 79 µs | 76 to 85 µs | 1.25x |
| Read p50 through 200 | 74 to 92 µs | **113 to 209 µs** | 1.5x, **missed** |

The second row is from stores that had already grown. While a store on tmpfs grows, appends wait 80 to 340 ms, with or without snapshots, and the runs of the next two rows include that.
For the reads, every layer had a leaf in every 4 MiB, and nearly every read fell through to the oldest. That costs about 0.5 µs a layer. A small map of written blocks beside each leaf should spare most of it.

On the machine's disk the command took 0.14 to 0.18 s. The disk could not keep up with the load at that time, and appends waited up to 72 ms with a snapshot and 62 ms without.
So the goals for the log are not shown on a disk. A volume without snapshots was not timed against the version before them.

## Wrong guesses
- **Any replica that had applied enough could repair a block.** The model found two cases against it. A source that has not reached the start of the damaged layer gives a value that belongs
  to an older one. A source that has already merged the layer gives a later value. The request now names the layer, and an answer with later stamps is refused.
  The largest search found [a third](bugs/301-repair-undoes-a-later-change.md).
- **A slot was to name the same freeze on every replica.** On the two branches of a fork it does not ([bug 300](bugs/300-freeze-on-a-lost-branch.md)), and the models have one log.
- **The mark of deleted ids was to rise with each freeze, and to be reset by a fence.** A late freeze could then land after its deletion, and stay for ever. Only deletions raise it now.

## What is still missed
- Snapshots that the metadata does not list are neither shown nor deleted. A misbehaving owner can make them too, up to a chunk's limit.
- Damage that a read of the volume finds in a frozen layer is repaired in the top layer. The snapshot is repaired when it is read or scrubbed.
- Mounts of snapshots are tested with ext4 and the `fuse` driver only. XFS worked once by hand.
- Seed 1000000000169 of the simulator once stalled with two untrusted replicas. It passes since the changes to vouching, but its cause was not found.
- There is no rollback in place, and no snapshot of several volumes.
