# 1466. Some older copies of a disk were not held to its last report

It is fixed from level 3 on.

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

If only a gateway reaches the manager, its fences and a reader's reads carry the positions of the chunk's disks. A client can make one up, so a leader only refuses that client. That needs no signature.
A reader's positions may be as old as the copies. So it also names each disk's run, and a leader that sees two later ones has it ask a manager again.

| Tried or considered | Outcome |
|---|---|
| Each node is sent its own position, and hangs up if it lacks that. | Built first. Two older copies beside a third disk that is current but missed the writes still served, through that third. A test now shows it. So the leader compares for its peers too. |
| A reader asks whenever a connection breaks, or the term changes. | Rejected on paper. That third disk may lead throughout, on the same connection and in the same term. |
| A reader asks each second. | Rejected on paper: time would decide. |
| A reader asks after any one restart. | Rejected on paper. With no manager, each restart would hold reads up for 1 s, and one older copy counts only on a word that has come through a manager. |

## What remains
A reader whose manager does not answer within 1 s reads on. Its twin is a power cut with every manager down, after which C12 demands service ([the proof](../impossible.md#6-a-duplicate-of-a-node)). It goes on asking, and is refused once it has an answer.

## Tests
`node/tests/scenarios/older_copies.rs` and `manager/tests/repair/disk_positions.rs`.
