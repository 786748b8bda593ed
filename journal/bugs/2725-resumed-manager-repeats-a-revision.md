# 2725. A resumed manager gave out an epoch, or a volume's id, a second time

## Who found it
Two independent tests, of the core and of real resumes, within minutes of each other. Both resumed a QEMU guest that held only a manager and its metadata file.

## How it showed
One decision fell after the image, and one command reached the manager before the nodes' next reports.
- `attach --force` got the epoch of the forgotten owner, so it fenced nobody. Both owners wrote.
- `volume create` got the id of a forgotten volume. The new name read that volume's data, and deleting it destroyed that.

Health stayed ok.

## Cause
Old metadata is told by its timeline, which a manager draws when it loads. A resumed manager does not load. Once its second life had made as many decisions as its first, nothing differed: a version was only a timeline and a count.

## The fix
Each decision has a fresh stamp (`cluster/stamps.rs`). It goes into the epoch or the id, so neither repeats, whatever is noticed when. It also goes to each node in the cursor of its spec, which the node hands back unread.
A foreign stamp then takes the path of any old metadata: no spec, a dispute, and `manager recover`. No message or record changed, so it works at once, also with nodes of 0.4.0.

An independent check then lost data twice more, since reports come seconds before the first poll, and have only a revision:
- `volume rekey` took the first life's revision for proof that nodes had stored the new key. Now a report that shows the manager a foreign cookie proves nothing until that node has shown its stamp.
- `volume delete` of a volume that was attached after the image was withheld from the nodes, and `manager recover` then carried it out. Now no deletion of a volume that some node holds stands, if the metadata is outdated although it has every node's version.
  The first rule, that outdated metadata has no say about what a majority holds, also undid sound deletions after a restore from a backup, as a further check showed.
  The present one misses a first life that went further than the second, on other nodes than the volume's. Such a deletion is now refused: see [2729](2729-resumed-manager-hands-out-an-old-size.md).

| A design that lost | Why |
|---|---|
| A timeline for each decision | A timeline is a stored record, and a new one ends sessions and confirmations |
| Revisions that rise by random steps | Snapshots' and events' ids are made of them, and a recovery leaves a fixed gap |
| Remember which revision each node was sent | The image holds a long poll for each node. The second life answers it into a dead connection, and so counts it as sent |
| The machine's signals of a resume | Most machines have none |
| Ask the nodes before each decision | Any node may be the one that knows, so no command would work while one is down |

What is left: stamps are in memory at both ends. The fork goes unnoticed if the manager restarts before any such node has asked it again, or if all those nodes restart. No epoch or id repeats even then, but the first life's last decisions are missing from the metadata.

## Tests
`a_resumed_manager_repeats_neither_an_epoch_nor_a_volumes_id` and `a_node_that_has_seen_another_decision_of_the_same_revision_shows_the_metadata_to_be_old`; the two tests of `set_backs.rs` that follow the first.
