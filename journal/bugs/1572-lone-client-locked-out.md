# 1572. A lone NBD client that returns to an earlier address can be locked out

**This bug is open.**

## How it showed
An independent test of the fix of [1309](1309-tcp-fence-by-address.md) found it, in 3 of 3 runs. A client without a name writes from one address, and then from a second. In an outage of 15 s it writes and closes its connection. Back at the first address, it gets `EPERM` until the gateway restarts. 0.2.0 served it.

Since [1571](1571-silent-successor.md) it is enough that the second address stays cut off. Since [1570](1570-successor-that-only-reads.md), so is a reader without a name at the second address, or one that has connected later from a third.

## Cause
The gateway still has a connection that may be a successor's. In the first case its close waits behind the write, whose retransmissions have backed off.

## Why it is not fixed
The gateway could lift the refusal when that connection ends. But a replaced client that keeps retrying would then overwrite its successor as soon as that reconnects. The two [look the same](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor), and a refusal loses no data.
A client that gives a name is not affected.

## Tests
The two `known_issue_a_lone_client_is_locked_out_` tests in `parvol/tests/real_clients.rs`.
