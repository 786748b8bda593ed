# 729. Trims between snapshots hid the same leaves again in every layer

## How it showed
A review of the fix for [723](723-trims-over-a-snapshot-overrun-the-journal.md) suspected it. A test then stopped a full store with "metadata has outgrown its reserve".

## Cause
A trim skipped only the leaves that its own layer had hidden. A follower that catches up accepts many trims and freezes before it applies the first, so the trims shared one payment and each then added its own leaves.
A nightly `fstrim` beside nightly snapshots also added a leaf for each trimmed 4 MiB, every night.

## Fix
A trim skips a leaf if the highest layer that has it hides the range already.

## What failed on the way
The simulator's nodes with little `index_memory` still grew by 8 MiB a round. They write such leaves as pages, and then no longer knew what those held. A leaf now remembers that, until a restart.

## Test
`trims_between_snapshots_hide_a_leaf_only_once` in `store/tests/store/full_layers.rs`, and `snapshots_and_trims_of_a_thin_volume_stop_no_full_node` in `sim/tests/scenarios/full_disks.rs`.
