# 1400. A fork that is seen late leaves one replica without a write

It takes a machine that is resumed from an image of its memory.

## How it showed
A developer's change of timing moved the model's walk 8000005498, and it ended with replicas that differ in one sector. That breaks C5, and a read from that replica would be stale.
None of 80,000 other walks with short logs ends so.

## Cause
The resumed leader fills slot 7 with another command than its earlier life did. A new leader keeps the earlier one, and releases it at once.
The resumed replica joins that term, applies its own slot 7, passes a comparison, and is told that all voters hold the log through slot 11. The fork is seen only afterwards.
From reading, its resync then begins after slot 11: `doubt_unforked_prefix` looked for commands that the rival lacks, and not for released ones that this replica lacks.

## Fix
A replica that lacks any command of a rival no longer counts on a common prefix, since the rival's summary does not give that command's slot.

## Cost
After such a fork, the losing replica is sent its whole chunk.

## Test
`a_fork_that_is_seen_late_leaves_no_replica_without_a_write` in `model/tests/proof.rs`. It is that one walk, so a change of timing could make it pass without the fix.
