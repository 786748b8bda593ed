# 13. Changes without a payload overran the journal

## How it showed
About 250 valid attaches of one volume made all three nodes exit with "metadata has outgrown its reserve". On full nodes, cancellations
with scattered numbers did the same, and so did two takeovers of a volume with thousands of chunks. Some stores then failed to open.

## Cause
The reserve was worked out from the state as it was, and three things grew without asking for room: each replica's saved state, the
entries without a payload, and the queue of records. The hostile owner then found a fourth: the changes that long trims add to
the index when they free nothing. A checkpoint's slices wait in that queue, so the journal could not be trimmed.

## Fix
Each is now [reserved for or held back](../../docs/internals/format.md#the-reserve), and the manager gives a node
[only as many replicas](../../docs/configuration.md#replicas) as those reserves allow. It costs 128 KiB of capacity for each replica,
which is 50 MiB on a node of the target's 4 TB. A node without spare room takes at most 32 long trims at a time in each chunk.

## Test
`node/tests/scenarios/hostile/journal.rs`. Without the fix, each ended with that error from a node.
`manager/tests/placement.rs` has the limit. The refusal of trims is tested only in the store, by
`trims_that_free_nothing_are_refused_only_while_they_crowd_a_full_journal_and_whole_leaves_never_are`, which also shows that it ends by itself.

## What did not work
Asking for headroom for these entries was considered and dropped: short trims can use it all up, and long ones must then still free space.
