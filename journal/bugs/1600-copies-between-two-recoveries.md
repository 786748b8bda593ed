# 1600. Copies of disks are admitted between two recoveries

**This bug is open.**

## How it showed
An independent test of [bug 1540](1540-recovery-believes-a-peers-address.md)'s fix found it. A recovery misses a volume. Some disk is then admitted for each of its three nodes: the original, or an empty spare.
Copies of the disks start elsewhere, while the originals and their gateway are cut off. Another volume is made, and the recovery that `status` asks for is run.
The copies served without a trust, a takeover read old data, and both owners had writes acknowledged, which breaks C6. Each form showed in three runs of three. 0.2.0 has the one with empty spares too.

Without the other volume, copies that follow their originals are still admitted, but the second recovery stops them.

## Cause
Only a node's first disk after a recovery waits for its inventory, since `awaits_registration` in `cluster/registrations.rs` needs a record without a trust id. A later one is recorded at its first heartbeat.
The rule for moves then knows of no chunk on that node, nor that the disk holds an unknown volume. The copy stores its new address, and the other volume tells that to its peers. So the second recovery sees no move.

## What a fix needs
Every start of a disk that is not the recorded one must wait for its inventory, if its version precedes the recovery.
A copy that was made after the recovery is asked for none, so a complete report must show whether it holds an unknown volume.

## Tests
`known_issue_copies_with_an_unknown_volume_are_admitted_after_their_originals` and `known_issue_copies_with_an_unknown_volume_are_admitted_after_empty_disks` in `manager/tests/repair/unproved_moves.rs`. They go as far as the admission.
