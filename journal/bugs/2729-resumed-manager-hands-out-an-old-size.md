# 2729. A resumed manager hands out a volume at its old size

## Who found it
An independent test of the core, with a QEMU guest that held only a manager and its metadata file.

## How it showed
After the image, a volume grows, and the new part is written. The guest is resumed, and `attach --force` reaches it before any node's next report, which takes about 3 s. The new owner gets the old size, so the new part reads as `EINVAL`, and its chunks are not fenced.
Seconds later the manager says that its metadata is outdated. Nothing is overwritten.

In the same seconds an `attach` without `--force` succeeds although the volume was attached after the image. The two owners have the same epoch number, so the nodes fence whichever has the lower stamp. A `volume delete` succeeds likewise. No node obeys it, but `manager recover` carries it out if the first life made more decisions than the second, and the volume's nodes saw none of the further ones.

## Cause
A volume is [confirmed](../../docs/internals/metadata.md) once after each load of the metadata, and a resumed manager does not load. The stamps of [2725](2725-resumed-manager-repeats-a-revision.md) do not help: that was tried, and the takeover ends before a node has shown one.

## Fix
**The size.** From level 4, the answer to a fence has the size that the leader knows, and a takeover ends only once its layout has that. It needs no manager's word, and also catches old metadata that no node has refuted yet.
Only a majority of chunk 0 is sure to know the size, so its leader asks the followers when it takes a fence. It does not wait for them: they answer from memory, and the fence needs a disk.
Below level 4 the old size can still be handed out.

**A volume that seems to have no owner.** Before the manager takes or deletes one, it wakes the long polls of the nodes of its chunk 0, and waits until two have asked again with stamps that it knows.
Every change to the volume went to those nodes. It stores nothing, and works with nodes of 0.4.0. Renames, snapshots and rollbacks take an epoch too, and so wait likewise.

| A design that lost | Why |
|---|---|
| Every attach makes the volume unconfirmed again | Each takeover and each replacement of a mount's gateway would fail while the manager does not hear the nodes. Those with `--force` mean to fence whoever is there |
| Decide first, and hand the epoch out once the nodes have stored it | The live owner hears of the higher epoch with its layout, and stops |
| Nodes refuse an epoch that has the number of their last | Two owners could each win some chunks, and a takeover after restored metadata would fail |
| Wait only for nodes that count as up | They count as down after 3.5 s, which is about when they find a resumed manager |

It costs a plain attach one exchange with the nodes, and makes it wait while the manager hears fewer than two of them, so `a_takeover_names_the_chunks_that_it_waits_for` and the tests of an owner that only the logs remember now attach with `--force`. A deletion then needs `--force`, which deletes whatever this manager has under the name.

## Tests
`a_takeover_waits_for_the_size_that_the_nodes_know_also_if_the_leader_has_missed_it` in `node/tests/scenarios/old_layouts.rs` replaces the expected failure, which asked the manager alone for the right size.
`a_resumed_manager_takes_no_volume_for_unowned_until_its_nodes_have_shown_their_stamps` is in `manager/tests/set_backs.rs`, and `a_detached_volume_is_neither_taken_nor_deleted_until_its_nodes_have_answered` in `parvol/tests/metadata.rs`.

The leader's question shifted the scenarios' delays. Under one seed, the set-up of `nor_does_a_third_disk_that_is_current_but_behind_serve_beside_two` then had another replica win a fair election. It now goes on to the next seed in that case.
