# 1590. A replaced NBD client without a name can overwrite its successor's data once that one's TCP connection has closed

**This bug is open.**

## How it showed
An [independent review](../second-review-of-tests.md) found that a test no longer demanded this refusal. A writes, and B replaces it from another address. B's connection closes. A returns, and its write lands on B's.

## Cause
Since [1309](1309-tcp-fence-by-address.md), an address tells two clients apart only while the successor is connected. 0.2.0 serves A too.

## Why it is not fixed
A lone client whose route fails over and back [looks the same](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor), and 0.2.0 serves it. The fix of [1015](1015-replaced-client-reconnects.md) refused both, and so locked that client out.
A client that gives a name is not affected.

## What is left
Neither of these has been built.

- **Probe A's connection when B replaces it.** If it still answers, A is probably not B, and could be refused for good. That would catch an A that hangs on a live host, but not one that is cut off. It would lock out a lone client behind a proxy that keeps the old connection open.
- **Refuse every return without a name.** That ends this bug, and makes [1572](1572-lone-client-locked-out.md) the rule for clients that 0.2.0 serves.

## Test
`known_issue_a_replaced_client_overwrites_a_successor_whose_connection_has_closed` in `parvol/tests/real_clients.rs`.
