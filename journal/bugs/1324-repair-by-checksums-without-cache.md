# 1324. A repair by checksums mostly failed if the index had no cache

## How it showed
An independent test of the fix for [864](864-repair-refused-for-a-neighbours-stamp.md) found it. With `index_memory = "4K"` and 30 bad pages, a chunk stalled for about a minute.

## Cause
The leaf with the checksums was evicted between two attempts, or before the peer's answer came.

## Fix
It is among the last few leaves that the store keeps for callers that come back later.

## Test
`a_follower_that_is_behind_repairs_a_leader_whose_index_has_no_cache` in `node/tests/scenarios/damage.rs`.
