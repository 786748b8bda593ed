# 1466. Some older copies of a disk were not held to its last report

**A part of this bug is open.** The rest is fixed from level 3 on.

## How it showed
It is what the fix of [bug 1463](1463-older-disk-not-compared.md) left.

1. The manager had restarted or changed since the original's last report.
2. The copy had run and restarted where no manager heard it, and its journal had passed the original's. Or it was from before level 2.
3. Older copies of two or three disks served a gateway that attached before their first reports, or a reader that was already attached.
4. An owner vouched for an older copy at its own address.

## Cause
Only the active manager kept a disk's position, in memory, as a bare number. The node never learned of it.

## Fix
[Peers and the manager store each disk's position](../positions-of-disks.md), and the node itself records that it is an older copy.

## What remains
Of case 3: the copies reach no manager, every peer in their reach is as old as they are, and a gateway reaches both them and a manager. They serve until one of them hears from a manager.
Their twin is a power cut while the managers are down, after which C12 demands service. But here the gateway could carry the manager's positions, so that is no proof.
It would have to carry them signed, or any client could stop a node. That has not been tried.

## Tests
`node/tests/scenarios/older_copies.rs` and `manager/tests/repair/disk_positions.rs`.
