# 160. A replaced client's late write undid its successor's

## How it showed
A client hung or was cut off, and its successor wrote a block through the same attachment. The first client then woke, or the network delivered
what its kernel still held. Its write was acknowledged, and the successor read it in place of its own.

## Cause
Every connection could write at any time, and a write that arrived later counted as later.

## Fix
[One connection writes at a time](../one-writer.md). The successor's first change closes the old writer's connection, and any other older connection gets `EPERM`.

## Test
`the_late_write_of_a_replaced_client_is_not_taken` in `nbd/tests/gateway/order/one_writer.rs`, and `late_write` in `successors.py`, with and without TLS.
Without the fix, the block holds the old write.
