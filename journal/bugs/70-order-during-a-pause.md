# 70. A gateway that is briefly held up cannot order all commands of connections that took turns

## How it showed
Two clients are connected, and the gateway's process is paused. The second sends any request, the first sends a write and dies without a
close that arrives, and the second then writes the same block. When the gateway went on, it acknowledged both, and the earlier write won. This breaks C3.

A first fix, described below, mended that. What remained needed a first client that lives on. It sends a request and its write, the second client writes the block, and the first sends
another request, all within a second in which the gateway does not look at its sockets. Both writes are acknowledged, and the earlier wins.
Also, a write can count as earlier than it was if its client hangs up before the gateway looks, however long the pause.
That client sends a request, the other writes the block, and the first writes it too and hangs up. Both writes are acknowledged, and the earlier wins.

A write can count as later than it was if its data ends late, however long the pause. A client sends a request and the beginning of its write,
the other writes the block, and the first sends the rest of its data. Both writes are acknowledged, and the one whose header came first wins.
To the gateway this looks like a successor whose whole write came last, which must not be refused.

The fix of [bug 126](126-replies-read-during-a-pause.md) left one rare case. The kernel may queue a signal just after the gateway has counted the input that
caused it. If a connection whose socket was full of replies then gets room and input, and the signalled connection gets input after that, all before the gateway
looks again, the later input counts first. This was found by reading, and no test shows it.

## Cause
Epoll tells which socket became ready first, and not when each of its bytes came.

## Fix
[One connection writes at a time](../one-writer.md), so the order of arrival no longer matters.

## Test
`no_earlier_write_wins_however_connections_take_turns_during_a_pause`, which covers short pauses and hang-ups, and `a_write_whose_data_ends_late_does_not_undo_its_successors`
in `nbd/tests/gateway/order/one_writer.rs`. Both fail without the fix. `successors.py` stops a real gateway, with and without TLS.

## What did not work
The first fix had the kernel queue a real-time signal for every arrival (`O_ASYNC`), even for a stopped process, at about 3 µs a round trip. That told when each connection's
input began and ended, but the signals carry no byte counts, so the place of the commands between stayed unknown. After a pause of a second such a change was refused
if it overlapped another connection's. Refusing after shorter gaps would have given errors to the clients of a gateway that was merely busy.
That fix also brought [bug 112](112-late-end-of-a-stream.md).
The following were ruled out without a trial. Receive timestamps do not exist on Unix stream sockets, and TCP keeps only the latest of the segments that it merges.
A thread that only watches the sockets is paused with its process.
