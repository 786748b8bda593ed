# A name is not an identity

Since 0.4.0 a volume can be renamed, so a name that was right when it was read may lead to another volume later. Bugs 2620 to 2624 all came from code that was written as if it could not.

## Where a name is kept

| Place | What ties it to its volume |
|---|---|
| A standby | The id at its start, and the name as well ([2620](bugs/2620-standby-follows-a-renamed-volume.md)) |
| A mount's next gateway, a takeover, and each command that changes a volume | The id, and where it matters the epoch |
| A fill | The digest of its source's ids ([2623](bugs/2623-clone-cannot-resume-after-a-rename.md)) |
| The nodes' copies of the record | The revision of the rename ([2622](bugs/2622-recovery-names-the-deleted-volume.md)) |
| An assignment | It is stored under the id. A recovery drops it, since it may have been ended, and now says so |
| The CSI driver's `NAME.deleted` | A mark ([2624](bugs/2624-driver-deletes-a-rescued-volume.md)) |
| A PersistentVolume's handle, and an API call without `id` | Nothing. Whoever wrote them asked for the name, and swapping the volume under a claim depends on that |

## Deleting

A deletion's id is read from the same metadata as its name, so it does not help if that is old ([2621](bugs/2621-old-metadata-deletes-a-renamed-volume.md)).
A manager cannot tell nodes that are lost from nodes that will return with a later name.

| Option | What is wrong with it |
|---|---|
| Require the confirmation, as without `--force` | A volume whose chunks are lost could never be deleted |
| Allow it, and have the recovery undo what the nodes contradict | A node of another volume may expose the metadata first. The recovery then keeps the deletion, and the holders return to be destroyed. Rebuilt metadata needs no second recovery for that |
| The same, and keep the name and epoch with the deletion | Nodes that have missed the rename too obey at once, and may be the majority of some other chunk. It also needs level 4 |
| **Refuse while a silent node may know better** | The operator must say that the nodes are lost |

The last stores nothing, works at level 3, and takes the operator's word in the ways that exist: an empty disk, or `node remove`.
Its cost is availability. After a change of manager, a volume with two nodes of its chunk 0 down cannot be deleted until they return, are emptied or are removed. A cluster of three nodes cannot remove one, so there they must be started or replaced.
