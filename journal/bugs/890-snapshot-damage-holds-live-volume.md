# 890. Reading a snapshot's lost block stalls the live volume's sound one

## How it showed
An independent test of the store found it in 0.2.0.
A snapshot's block is damaged on all three disks, and is read once. Reads of the live volume there wait, although it has newer, sound data.

## Cause
From reading the code: `BlockRepair::overlaps` ignores the layer, and each retry queues the range again.

## Fix
A repair holds up only the reads of its own layer. A read of another layer that needs the same block finds the damage itself.
The lead still moves while the snapshot's read waits, as with any damage that no replica can repair.

## Tests
`testing/cases/store/snapshot-damage-holds-live-volume.py`, and `a_read_of_a_snapshots_lost_block_does_not_hold_up_the_volumes_newer_one` in `node/tests/scenarios/snapshots.rs`.
