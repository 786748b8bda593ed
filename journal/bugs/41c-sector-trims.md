# 41c. Trims of single sectors freed nothing

## How it showed
After 100 MiB were trimmed in random pieces of 512 B, 105 MiB were still in use.

## Cause
Compaction fills gaps of under 4 KiB with zeroes, so that tiny writes do not take a block each. It filled the sectors that had been
trimmed, and no second trim came for them.

## Fix
Compaction looks at the bytes that it rewrites, and unmaps zeroes that no longer lie between data. It also reads a short rest of a cut piece
when the sizes alone promise no gain, since that may be all zeroes. Of those 100 MiB, 5 now stay in use, with the journal. That rest is too
little waste to start a sweep, and goes with a trim of whole blocks.

## Test
`trims_of_single_sectors_free_the_space_and_spare_the_other_sectors` in `store/tests/store/space.rs`. Of 6 MiB it kept 5.8 before the fix, and keeps 0.9.
