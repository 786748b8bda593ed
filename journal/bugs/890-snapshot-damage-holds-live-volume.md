# 890. Reading a snapshot's lost block stalls the live volume's sound one

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
A snapshot's block is damaged on all three disks, and is read once. Reads of the live volume there wait, although it has newer, sound data.

## Cause
From reading the code: `BlockRepair::overlaps` ignores the layer, and each retry queues the range again.

## Fix
None yet. What could be tried: hold up only the reads that need the damaged layer.

## Tests
`testing/cases/store/snapshot-damage-holds-live-volume.py` is expected to fail.
