# 161. After 4,096 TCP segments, an earlier write won

## How it showed
A chunk was stalled and the gateway had no room. One connection sent a write in thousands of small segments. Another wrote a block, and two
seconds later the first wrote it too. Both were acknowledged, and the block held the earlier write. The gateway was never paused.

## Cause
A connection that waited kept only 4,096 arrivals apart, and further input took the last one's place in the order.

## Fix
Arrivals are no longer tracked: [one connection writes at a time](../one-writer.md).

## Test
`an_earlier_write_does_not_win_after_thousands_of_segments` in `nbd/tests/gateway/order/one_writer.rs`. Without the fix, the block holds the earlier write.
