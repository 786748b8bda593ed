# One NBD connection writes at a time

## Problem

The gateway promised that overlapping commands take effect in the order in which they reach it, across connections. The kernel does not record that order.
The gateway estimated it from `FIONREAD`, epoll's reports and a real-time signal for each arrival, in about 800 lines of three crates. Bugs 49, 68, 70, 71, 112, 126 and
[161](bugs/161-order-after-many-segments.md) all came from that code. Nor would an exact order have helped a successor whose predecessor's write
really [arrives late](bugs/160-late-write-of-a-replaced-client.md).

## Options

An independent review ran real clients against a mock of each rule.

| Use | One connection | **The newest writer wins** | Refuse overlaps of unknown order |
|---|---|---|---|
| nbdcopy in; nbdfuse; one job of fio; QEMU reconnecting after a close | ok | ok | ok |
| nbdinfo and nbdcopy out, beside a writer | refused | ok | ok |
| QEMU's live migration; reconnecting while the old socket is open | refused | ok | ok |
| Four jobs of fio on separate ranges | refused | closed | ok |
| Four jobs of fio on one range | refused | closed | `ESHUTDOWN` |

The third rule breaks least, but keeps bug 71, the late write and most of the code. No exact rule lets overlapping jobs of fio run, so those ask for
NBD's usual rule with `--shared`. [nbd.md](../docs/nbd.md#order-across-connections) has the rules.

The second rule needs no clock and no order of arrival. Once the new writer's first header has been read, nothing of the old writer's is taken or answered,
so all that it saw acknowledged is ahead of the new writer's changes in the volume's one queue.

It costs this: a stray writer, or a trim on a second connection, disconnects the live writer; and a replaced client that reconnects by itself is the newest again.

## A connection that has closed

The rule does not cover a shared export, or a successor that only reads, as a database does when it begins to recover. For those, the input of a connection that has
hung up goes first, or is refused if it cannot. The difficulty is that over TCP the close waits behind the dead client's send buffer.

| Way to learn of the close | |
|---|---|
| Remember the ranges that newer connections use | This was bug 71 |
| Wait until a reply is acknowledged by TCP, since a closed socket answers with a reset | A connection that is owed no reply cannot be tested. Not tried |
| **Read on to the end of its input when a successor sends its first command** | Chosen. It needs no more memory than one longest write, which any connection may send |

A half-closed connection that has been overtaken now has all its waiting changes refused, and not only those that overlap. That is the price of keeping no ranges.

## Details that mattered

- A change claims the right to write before it waits for room. Otherwise a stalled writer that holds all the room could never be replaced.
- An invalid change replaces nobody, since a malformed request must disturb no other client (C15).
- The writer is remembered after it has closed. Otherwise an older connection's late write would be taken once the successor had left.
- With no order of arrival to hand out room by, connections that wait for it take turns.
