# 68. The data of a served write gave its connection an early place in the order

## How it showed
A connection's last write had arrived in parts, and had been answered. During a pause of the gateway, another connection wrote a block,
and then this one did. The earlier write won. The fix of [bug 1](01-dead-clients-write.md) had left this, and an independent review found it.

## Cause
Connections are ordered by their first input since the sockets were last counted. Nothing counted them for data that followed its header.

## Fix
*[One writer at a time](../one-writer.md) has since replaced this mechanism, and the tests of its parts. The cases are in `nbd/tests/gateway/order/` and `successors.py`.*

They are counted when such a command is taken. With several connections, that costs up to one more count for each write that arrives in parts.

## Test
`the_data_of_a_write_that_has_been_served_gives_its_connection_no_place_in_the_order` in `nbd/tests/gateway/order.rs`. Without the fix, the block holds the earlier write.
