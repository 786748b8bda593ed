# 1570. A replaced NBD client overwrote a successor that had reconnected and only read

## How it showed
An independent test of the fix of [1309](1309-tcp-fence-by-address.md) found it, in 3 of 3 runs. B replaces A from another address, reconnects, and only reads. A returns and overwrites B's data, and B gets `EPERM`.

## Cause
That fix probed only the connection that had last written, and B had closed it.

## Fix
The gateway probes every connection that may be the writer's: those from its address, and all newer ones with its credential, since it may have reconnected from anywhere. Those from the returning client's own address do not count.

## Cost
A mere reader can be taken for the successor: [1572](1572-lone-client-locked-out.md).

## Test
`a_replaced_client_is_refused_although_its_successor_has_only_read_since_it_reconnected` in `parvol/tests/real_clients.rs`.
