# 70. A gateway that is briefly held up cannot order all commands of connections that took turns

**This bug is open.** It is fixed for a client that has died or hung, and for open connections in a pause of a second or more, except as described below.

## How it showed
Two clients are connected, and the gateway's process is paused. The second sends any request, the first sends a write and dies without a
close that arrives, and the second then writes the same block. When the gateway went on, it acknowledged both, and the earlier write won. This breaks C3.

What remains needs a first client that lives on. It sends a request and its write, the second client writes the block, and the first sends
another request, all within a second in which the gateway does not look at its sockets. Both writes are acknowledged, and the earlier wins.
Before the fix, this order was kept and its mirror image was not. The two look alike, and the fix chooses the one in which the first client has died.
Also, a write can count as earlier than it was if its client hangs up before the gateway looks, however long the pause.
That client sends a request, the other writes the block, and the first writes it too and hangs up. Both writes are acknowledged, and the earlier wins.

A write can count as later than it was if its data ends late, however long the pause. A client sends a request and the beginning of its write,
the other writes the block, and the first sends the rest of its data. Both writes are acknowledged, and the one whose header came first wins.
To the gateway this looks like a successor whose whole write came last, which must not be refused.

The fix of [bug 126](126-replies-read-during-a-pause.md) leaves one rare case. The kernel may queue a signal just after the gateway has counted the input that
caused it. If a connection whose socket was full of replies then gets room and input, and the signalled connection gets input after that, all before the gateway
looks again, the later input counts first. This was found by reading, and no test shows it.

## Cause
Epoll tells which socket became ready first, and not when each of its bytes came.

## Fix
While there are several connections, the kernel queues a real-time signal for every arrival (`O_ASYNC`), even for a stopped process. That also tells
when each connection's input ended. Its first command counts from the beginning, and its others from the end, so a client that has fallen silent
comes before its successor. After a gap, sockets are counted before they are read, because reading a full one lets in more.

The signals carry no byte counts, so the place of the commands in the middle stays unknown. After a pause of a second, such a change is refused
if it overlaps another connection's from the same time ([rule 5](../../docs/nbd.md#order-across-connections)). Refusing after shorter gaps
would give errors to the clients of a gateway that is merely busy.

One connection costs what it did. With several, each arrival costs a signal, each turn of the gateway counts the sockets, and an idle gateway
wakes ten times a second. If `RLIMIT_SIGPENDING` is reached, the connections are taken one at a time in epoll's order, as before the fix.

## Test
`a_paused_gateway_orders_two_connections_that_took_turns`, `no_earlier_write_wins_however_connections_take_turns_during_a_pause` and
`a_client_that_has_fallen_silent_comes_first_however_short_the_pause` in `nbd/tests/gateway/order.rs`, and `turns_during_a_pause` in `successors.py`,
which stops a real gateway, with and without TLS. Without the fix, the earlier write wins.
`known_issue_a_short_pause_misorders_a_write_whose_client_goes_on_sending`, `known_issue_a_long_pause_misorders_a_write_whose_client_hangs_up`
and `known_issue_a_long_pause_misorders_a_write_whose_data_ends_late` show what remains. `known_issue_a_paused_gateway_misorders_a_write_whose_data_ends_late`
in `parvol/tests/real_clients.rs` shows the last of these on a real gateway. No test shows a write that counts too early for want of signals.

## What did not work
The first version of the fix brought [bug 112](112-late-end-of-a-stream.md).
The following were ruled out without a trial. Receive timestamps do not exist on Unix stream sockets, and TCP keeps only the latest of the segments that it merges.
A thread that only watches the sockets is paused with its process.
