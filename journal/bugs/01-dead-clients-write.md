# 01. A dead client's old write was applied over its successor's

## How it showed
A client sent a write and then hung, died or reconnected. Its successor wrote the same page through the same gateway, and read it
back. Later the page held the old write, and nobody got an error. It took a client that left 64 MiB of replies unread, or a
stalled chunk and a killed client, or a paused gateway.

## Cause
Commands were ordered when the gateway took them, and not when they arrived. A connection that waited for room, or was merely read a
ration at a time, was overtaken. The guard against that began only when the connection was known to have hung up, which over TCP
may be never.

## Fix
*[One writer at a time](../one-writer.md) has since replaced this mechanism, and the tests of its parts. The cases are in `nbd/tests/gateway/order/` and `successors.py`.*

`nbd/src/order.rs` no longer asks whether a client is alive. It gives a ticket to whatever has reached a socket (`FIONREAD`, in
the order of epoll's reports), and takes commands in the order of their tickets. A connection that holds up the others for a second is
overtaken. The ranges that overtake it are kept exactly, and a change that overlaps one is refused. Positions in the stream are exact under TLS
too, so a client that orders its own requests across several connections is never refused. [nbd.md](../../docs/nbd.md#order-across-connections) has the
rules, and what remains.

With one connection that has room, this makes no system call. With several, each batch of arrivals costs two calls of `epoll_wait` and an
`ioctl`, and a command waits for the gateway to read what came before it on the others.

## Test
`nbd/tests/gateway/order.rs`, and `the_write_of_a_client_that_hangs_or_dies_does_not_undo_its_successors` in `parvol/tests/real_clients.rs`.
Without the fix, the pages hold the old write, and the overtaken writes are acknowledged.
`busy_clients_that_write_the_same_blocks_get_no_errors` guards against refusing too much.

## What did not work
- Remembering that a connection lacked room from one turn to the next. When a stall ended, the first to be served overtook the others.
- Judging that a connection had caught up by an old count of its socket.
- Counting the second by the wall clock. After a pause of the gateway, a healthy client whose write had partly arrived was refused.
