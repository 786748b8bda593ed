# 126. A client that read its replies during a pause had its next write counted too early

## How it showed
An independent review paused a gateway while one connection's socket was full of replies. That client read them, a second client wrote a block,
and over a second later the first wrote the same block. When the gateway went on, it acknowledged both writes, and the earlier won. This breaks C3.

## Cause
Epoll lists sockets in the order in which they became ready, and the gateway took that for the order in which their input began.
A socket that is waiting to send also becomes ready when it has room, and keeps that place when input follows.

## Fix
*[One writer at a time](../one-writer.md) has since replaced this mechanism, and the tests of its parts. The cases are in `nbd/tests/gateway/order/` and `successors.py`.*

If epoll reports room for output together with the input, that connection no longer holds back those that are reported after it.
The [signals](70-order-during-a-pause.md#fix) of their input decide. If `RLIMIT_SIGPENDING` is used up, epoll's order still applies, which is part of bug 70.

## Test
`room_for_output_does_not_make_a_connections_input_count_as_earlier` in `io/tests/linux_net.rs`, and `replies_read_during_a_pause` in `successors.py`,
which stops a real gateway, with and without TLS. Each fails without the fix.

## What did not work
The first version of the fix also let input that had no signal yet pass such a connection, although epoll had reported that input later. A second review found this.
Such input now keeps its place in epoll's order, which `input_without_a_signal_neither_passes_nor_holds_back_other_input` checks.
A signal that is left over from counted input can still mislead the gateway here, which is part of [bug 70](70-order-during-a-pause.md).
