# 1600. Copies of disks are admitted between two recoveries

## How it showed
An independent test of [bug 1540](1540-recovery-believes-a-peers-address.md)'s fix found it. A recovery misses a volume. Some disk is then admitted for each of its three nodes: the original, or an empty spare.
Copies of the disks start elsewhere, while the originals and their gateway are cut off. Another volume is made, and the recovery that `status` asks for is run.
The copies served without a trust, a takeover read old data, and both owners had writes acknowledged, which breaks C6. Each form showed in three runs of three. 0.2.0 has the one with empty spares too.

Without the other volume, copies that follow their originals are still admitted, but the second recovery stops them.

## Cause
Only a node's first disk after a recovery waited for its inventory. A later one was recorded at its first heartbeat.
The rule for moves then knew of no chunk on that node, nor that the disk held an unknown volume. The copy stored its new address, and the other volume told that to its peers. So the second recovery saw no move.

## Fix
Metadata that has been rebuilt admits no new start of a used disk before its inventory (`awaits_registration` in `cluster/registrations.rs`). Asking only disks from before the recovery would have missed a copy that is made after it.
The manager keeps what several processes of one node have said. With room for one, a waiting copy and its original would have displaced each other's.

## Cost
In a cluster that has ever been recovered, a node that starts with a new trust id sends one inventory, and is heard one heartbeat later.

## Tests
`a_copy_with_an_unknown_volume_waits_whichever_disk_was_admitted_before_it` and `a_waiting_copy_does_not_make_the_original_repeat_its_inventory` in `manager/tests/repair/unproved_moves.rs`. They go as far as the admission.
