# 71. A waiting NBD client is closed when others use too many ranges

## How it showed
A chunk stalls, and a connection has more requests than the gateway [takes](../../docs/nbd.md#limits). Other connections go on, and use 250,000 to
1,000,000 ranges. The first is then closed, although its client is alive and none of those ranges are its own. C7 says that it waits.

## Cause
To refuse exactly the changes that were overtaken ([bug 1](01-dead-clients-write.md)), the gateway remembered every range that overtook them, in bounded memory.

## Fix
No ranges are remembered: [one connection writes at a time](../one-writer.md).

## Test
`a_writer_that_waits_at_its_limit_is_served_however_many_ranges_others_read` in `nbd/tests/gateway/order/one_writer.rs`. Without the fix, it sees the close.

## What did not work
Both ideas were ruled out on paper. Merging remembered ranges would refuse changes whose blocks nobody has used, also on healthy connections, and for as long as a dead
client stays connected. Forgetting the ranges that the waiting commands do not use needs their headers. Those are in the socket, and reading them lets in more, without bound.
