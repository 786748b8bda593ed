# 2830. A reader of 0.4.0 passed a rollback's fence

## Who found it
An independent check of the fix for [2822](2822-rollback-changes-a-readers-bytes.md).

## How it showed
A reader of 0.4.0 reached the nodes and no manager while the level was raised. After a rollback it read the snapshot's bytes, with no error.

## Cause
Only the reader enforced the fence, and 0.4.0 overlooks it. A node checks a caller's levels at the hello, so a connection from before the raise was served for good.

## Fix
The node keeps the hello's levels. Once a chunk has a fence, it refuses live reads from a caller below level 4. Such a caller attached before the raise, and so before any fence.

Comparing with the store's level instead would have stopped harmless readers at the raise, and missed a leader that has the fence but has yet to learn the level.

## Test
`a_reader_of_level_3_is_served_past_the_raise_and_refused_after_a_rollback` in `node/tests/scenarios/rollbacks.rs`.
