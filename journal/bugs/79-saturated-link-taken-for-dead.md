# 79. A saturated link is taken for a dead one

## How it showed
Three sound nodes on links of 50 Mbit/s, under writes of 4 MiB, replaced their connections 29 times in a minute, and a leader resigned. Each
time, what had been sent of a write was sent again. It came with the fix of [bug 24](24-leader-that-cannot-serve.md).

## Cause
A link counted as busy only if its queue had moved between the last two pongs. Those can be 50 ms apart, and a socket on a slow link
takes bytes in bursts that are much further apart.

## Fix
A link counts as busy for 3 s after its queue was seen to move (`node/src/peers/fitness.rs`). A dead connection may be replaced that much later.

## Test
`saturated_links_change_no_leader_and_let_long_writes_end` in `node/tests/scenarios/partial_faults.rs`, for which virtual connections can have a
limited rate. Without the fix a write waited 42 s instead of 32. On real processes behind `tc tbf`, the load above now replaces no connection.
