# 49. Slow writers to one block stalled every other client of the gateway

## How it showed
35 connections each sent part of a write to the same block. Every other request then waited for 35 s. The first fix of
[bug 1](01-dead-clients-write.md) brought this in, and an independent review found it.

## Cause
A command that waited for an incomplete write kept its place at the head of the order, and each waited a second of its own in turn.

## Fix
*[One writer at a time](../one-writer.md) has since replaced this mechanism, and the tests of its parts. The cases are in `nbd/tests/gateway/order/` and `successors.py`.*

Such a command is admitted, so that others which do not overlap it pass. If more commands follow on its connection, that counts as
blocked, and is overtaken a second after they arrived. The waits for overlapping writes run at the same time.

## Test
`slow_writers_to_one_block_hold_up_the_others_for_a_second_at_most` in `nbd/tests/gateway/order.rs`. Without the fix, a write elsewhere waits for half a minute.
