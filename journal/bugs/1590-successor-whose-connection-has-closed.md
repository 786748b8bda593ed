# 1590. A replaced NBD client without a name can overwrite its successor's data once that one's TCP connection has closed

## How it showed
An [independent review](../second-review-of-tests.md) found that a test no longer demanded this refusal. A writes, and B replaces it from another address. B's connection closes. A returns, and its write lands on B's.

## Cause
Since [1309](1309-tcp-fence-by-address.md), an address tells two clients apart only while the successor is connected. 0.2.0 serves A too.

## Fix
A lone client whose route fails over and back [looks the same](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor), so one of the two must lose. It is now the lone client, since a refusal loses no data ([1572](1572-lone-client-locked-out.md)).
Once a writer is replaced without a goodbye, nobody who looks like it may write. Addresses and the probing of connections are deleted.

- fio and libnbd's scripts close without `NBD_CMD_DISC`, so an orderly close after every answer was delivered counts as a goodbye too.
- The printed URI has a name. It is easily given to two starts of a client, so the gateway does not trust it ([2161](2161-lookalikes-with-the-printed-name-or-after-a-restart.md)).
- Clients are kept in a file for the next gateway.
- A service keeps that file in its state directory. It first lay beside the socket, where systemd removed it at each stop.

Probing the old connection when it is replaced was not built. It would miss a client that is cut off.

## Tests
`a_replaced_client_is_refused_although_its_successor_has_left` and those beside it in `parvol/tests/real_clients.rs`.
