# 112. After a pause, a closed connection or a lost signal made old writes count as late

## How it showed
An independent review of the fix for [bug 70](70-order-during-a-pause.md) paused a gateway for over a second, and found three cases that had been right before.
1. A client sent two writes and hung. Its successor sent a read, and then the old client was killed. The second write landed after that read.
2. A client closed a connection and wrote the same block on another, between other requests. That write got `ESHUTDOWN`.
3. With `RLIMIT_SIGPENDING` used up, a client's second write undid the later write of its successor.

## Cause
The end of a stream counted as the end of its input, and the writes of a closed connection could get those of an open one refused.
When signals were lost, every connection's input was taken to have ended last, although nothing showed that.

## Fix
*[One writer at a time](../one-writer.md) has since replaced this mechanism, and the tests of its parts. The cases are in `nbd/tests/gateway/order/` and `successors.py`.*

All the input of a connection that has hung up counts from its beginning, and refuses nothing under [rule 5](../../docs/nbd.md#order-across-connections).
Without signals, the connections are taken in epoll's order.

## Test
`hang_up_during_a_pause` and `no_signals_during_a_pause` in `successors.py`, and
`a_write_that_is_repeated_after_its_connection_was_given_up_is_not_refused_for_a_pause` in `nbd/tests/gateway/order.rs`. Each fails without the fix.
