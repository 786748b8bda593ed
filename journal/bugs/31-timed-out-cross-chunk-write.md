# 31. One timed-out write across a border failed every write to the healthy chunk

## How it showed
With `--io-timeout`, a write timed out across the border of a chunk that had no majority. From then on, every write anywhere in the
other chunk got `EIO`.

## Cause
A chunk is sent no more writes while one of its own is overdue, which bounds the gateway's memory. Both halves of such a write counted.

## Fix
It counts in neither chunk. Its claims are exclusive, so there is at most one for each border, and what overlaps it still waits.

## Test
`a_timed_out_write_across_a_border_holds_up_only_what_overlaps_it` in `client/tests/volume/stalls.rs`. Without the fix, the write to the
healthy chunk times out.
