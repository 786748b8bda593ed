# 1400. A fork that is seen late leaves one replica without a write

**This bug is open.** It takes a machine that is resumed from an image of its memory.

## How it showed
A developer's change of timing moved the model's walk 8000005498, and it ended with replicas that differ in one sector. That breaks C5, and a read from that replica would be stale.
None of 80,000 other walks with short logs ends so.

## Cause
The resumed leader fills slot 7 with another command than its earlier life did. A new leader keeps the earlier one, and releases it at once.
The resumed replica joins that term, applies its own slot 7, passes a comparison, and is told that all voters hold the log through slot 11. The fork is seen only afterwards.
From reading, its resync then begins after slot 11: `doubt_unforked_prefix` looks for commands that the rival lacks, and not for released ones that this replica lacks.

## What might fix it
A resync from the start for a replica whose rival has a command that it cannot place. That was not built.

## Test
`known_issue_a_fork_that_is_seen_late_leaves_a_replica_without_a_write` in `model/tests/proof.rs`. A change of timing can hide it.
