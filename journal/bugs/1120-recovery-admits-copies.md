# 1120. A recovery of the metadata admitted copies of disks

## How it showed
A review of [bug 703](703-copied-disks-give-two-owners.md)'s fix read that `manager recover` drops the note of an unproved move. Tests showed that, and two more ways past the guard.

1. One copy is admitted, the metadata is recovered, and a second copy is admitted too.
2. Copies that report to the recovery are recorded as the nodes, all three at once.
3. A copy that waits for a manager starts to serve as soon as the recovery asks for its inventory, even beside its running original. That was shown on real processes.

## Cause
The recovery believed each node's address. And a node took any answer but `Wait` for a manager's permission.

## Fix
A recovery admits nobody. A node that reports from another address than its peers know is recorded where they know it, so it must ask the next manager like any node that moves.
Every node counts as an unproved move until it is heard to vote. A waiting node sends its inventory and goes on waiting, and the recovery answers further heartbeats as unavailable.

Keeping the note in the node's own copy of its record was rejected, since that node may be down during the recovery.

## Cost
After a recovery, a node that moves beside one that has not voted since needs the `node trust` that `status` gives. So does each node if all change their addresses while the metadata is lost.
The note needs level 2, and a node of 0.2.0 still starts when it is asked for its inventory.

## Test
The last two of `manager/tests/repair/unproved_moves.rs`, and `nor_does_one_that_starts_during_a_recovery_of_the_metadata` in `parvol/tests/disks/copies.rs`. Each failed without the fix.
