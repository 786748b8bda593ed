# 575. An idle follower kept a late duplicate of a released entry

It cost that entry's space until the chunk was next written.

## How it showed
Walk 84976 of `make prove` ended with a follower that still held an entry.

## Cause
The follower applied and released an entry before its own write of it had ended. The slot did not yet count as stored, so a duplicate was written again. Only a checkpoint releases entries, and none was due any more.

## Fix
When the write of an entry at or before the log's base ends, the replica saves its state and releases it (`consensus/src/group/checkpoint.rs`). The save comes first, since the last saved state may name the entry as its intent.

## Test
`the_walks_that_once_failed_pass` in `model/tests/proof.rs`. The walk fails without the fix.
