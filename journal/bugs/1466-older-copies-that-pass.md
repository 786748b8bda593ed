# 1466. Some older copies of a disk were not held to its last report

**This bug is open.** Most of it is fixed from level 3 on.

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

If only a gateway reaches the manager, its layout has the positions, and it sends each node its own. A client can make one up, so a disk that lacks it only hangs up on that client. That needs no signature.

## What remains
Of case 3: the copies reach no manager and no newer peer, and a reader has had its layout since before their backup. An owner knows what it was promised, but a reader does not.
With no manager in its reach either, the twin is a power cut, after which C12 demands service. But it may reach one, and could ask for new positions whenever a connection breaks. That has not been tried.

## Tests
`node/tests/scenarios/older_copies.rs` and `manager/tests/repair/disk_positions.rs`.
