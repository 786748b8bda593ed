# 726. Above a snapshot, compaction made short trims take four times the space

## How it showed
An independent test of the store trimmed every other sector of 64 MiB above a snapshot. Use rose to 248 of 256 MiB, and all writes stalled.

## Cause
Above a parent no gap may be filled, so each scrap of a piece was rewritten alone. Each counted the whole piece as its gain, so four blocks became sixteen.

## Fix
A rewrite counts a piece's blocks less those that its other extents will need, and is made only if it takes no more than that.

## Test
`compaction_above_a_snapshot_takes_no_more_than_it_frees` in `store/tests/store/full_layers.rs`.
