# 725. Deleted snapshots piled up until the cluster was full

## How it showed
An independent test of snapshots kept two of a thin volume, and replaced the older every 2 s. After 21 rounds all nodes were full.

## Cause
A merge always moved the parent's leaves into the child, one each millisecond. The oldest snapshot has nearly all leaves, so each deletion cost a pass over the volume.

## Fix
The layer with fewer leaves moves into the other, unless it is the top layer. Deleting the oldest snapshot then takes time for what changed after it.

## Test
`deleting_the_oldest_snapshot_takes_time_for_what_changed_and_not_for_all_that_it_holds` in `store/tests/store/full_layers.rs`.
