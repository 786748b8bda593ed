# 1572. A lone NBD client that returns to an earlier address can be locked out

**This bug is open.**

## How it showed
An independent test of the fix of [1309](1309-tcp-fence-by-address.md) found it, in 3 of 3 runs. A client without a name writes from one address, and then from a second. In an outage of 15 s it writes and closes its connection. Back at the first address, it gets `EPERM` until the gateway restarts. 0.2.0 served it.

Since [1571](1571-silent-successor.md) it is enough that the second address stays cut off. Since [1570](1570-successor-that-only-reads.md), so is a reader without a name at the second address, or one that has connected later from a third.

Since the fix of [1590](1590-successor-whose-connection-has-closed.md), any second broken connection does it, whatever the addresses. Since that of [2161](2161-lookalikes-with-the-printed-name-or-after-a-restart.md), so it does with the printed URI, and a restart of the gateway counts as a break and clears nothing.

## Why it cannot be fixed
Its second return sends [the same bytes](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor) as a replaced client's, which must be refused. A client with a name of its own is not affected.

## Test
`known_issue_a_lone_client_without_a_name_is_locked_out_by_its_second_broken_connection` in `parvol/tests/real_clients.rs`.
