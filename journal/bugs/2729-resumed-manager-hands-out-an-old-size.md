# 2729. A resumed manager hands out a volume at its old size

**This bug is open.**

## Who found it
An independent test of the core, with a QEMU guest that held only a manager and its metadata file.

## How it shows
After the image, a volume grows, and the new part is written. The guest is resumed, and `attach --force` reaches it before any node's next report, which takes about 3 s. The new owner gets the old size, so the new part reads as `EINVAL`, and its chunks are not fenced.
Seconds later the manager says that its metadata is outdated. Nothing is overwritten.

In the same seconds an `attach` without `--force` succeeds although the volume was attached after the image. The two owners have the same epoch number, so the nodes fence whichever has the lower stamp. A `volume delete` succeeds likewise. No node obeys it, but `manager recover` carries it out if the first life made more decisions than the second, and the volume's nodes saw none of the further ones. Only the second fix below, for every such command, would end these.

## Cause
A volume is [confirmed](../../docs/internals/metadata.md) once after each load of the metadata, and a resumed manager does not load. The stamps of [2725](2725-resumed-manager-repeats-a-revision.md) do not help: that was tried, and the takeover ends before a node has shown one.

## Fixes that are left to try
1. From level 4, the answer to a fence has the size that the leader's node knows, and a takeover ends only once its layout has that size. It needs no manager's word and no wait, and it would also catch old metadata that no node has refuted yet.
   The test would then move to the volume library.
2. Each attach makes the volume unconfirmed again. That needs no message, but each takeover and each replacement of a mount's gateway would wait for two nodes to store a spec and report, and would fail while the manager does not hear them.

## Test
`known_issue_a_resumed_manager_hands_out_an_old_size` in `manager/tests/set_backs.rs`.
