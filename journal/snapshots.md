# A layer is named by the slot of its freeze, and the owner cuts each chunk without waiting for the others

**The problem.** The store can [freeze a chunk's map](layers.md). A snapshot also needs three replicas to freeze the same contents, and all chunks to freeze the same instant.
Three things are in the way. Entries are applied out of order. Checkpoints are fuzzy, so a replay meets blocks from its own future. And a resync sends today's blocks
to a follower that may not have applied a freeze, which would put later writes into its snapshot without any sign. [The protocol](../docs/protocol.md#snapshots) has the result.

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
| Layers | 4 entries, 2 replicas, 3 upsets; and 3, 3, 3 | 888,568; 1,917,516 |
| Cut | 2 writes; 3 writes | 336,911; 7,737,311 |

Each of twelve planted mistakes has a counterexample. `ResyncIgnoresLayers` is the resync as it was before snapshots. The simulator catches that one in the shipping code too, and `WritePassesFreeze`.

## Wrong guesses
- **Any replica that had applied enough could repair a block.** The model found two cases against it. A source that has not reached the start of the damaged layer gives a value that belongs
  to an older one. A source that has already merged the layer gives a later value. The request now names the layer, and the source refuses if its stamps there are later.
- **The mark of deleted ids was to rise with each freeze, and to be reset by a fence.** A late freeze could then land after its deletion, and stay for ever. Only deletions raise it now.

## What is still missed
- The simulator's seeds with snapshots never run short of space. Two of the node's scenarios do.
- Snapshots that the metadata does not list are neither shown nor deleted. A misbehaving owner can make them too, up to a chunk's limit.
- Damage that a read of the volume finds in a frozen layer is repaired in the top layer. The snapshot is repaired when it is read or scrubbed.
- Mounts of snapshots were tested with ext4 and the `fuse` driver only.
- There is no rollback in place, and no snapshot of several volumes.
