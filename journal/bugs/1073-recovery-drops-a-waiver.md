# 1073. A recovery could forget that a disk had been written off

## How it showed
It was suspected from the code, and a test of the manager confirmed it. It was not run on real processes.
After `node trust --new-disk` the metadata is lost, and the node that was down reports to `manager recover`. The chunk's record then lacked the waiver, which opens [bug 702](702-trust-revived-a-waived-disk.md) again.

## Cause
A waiver does not raise the record's generation. Among copies of one generation, the recovery took that of the node with the highest id.

## Fix
It takes the waiver from any copy of the latest generation (`chunk_record` in `cluster/recovery.rs`).

## What remains
A recovery to which no node with the waiver reports cannot know of it (C16).

## Test
`a_recovery_keeps_a_waiver_that_one_node_has_missed` in `manager/tests/repair/recoveries.rs`.
