# 1571. A replaced NBD client overwrote a successor that was silent

## How it showed
An independent test of the fix of [1309](1309-tcp-fence-by-address.md) found it, in 3 of 3 runs. B replaces A from another address, and is paused for 15 s with 32 MiB of replies unread. A returns and overwrites B's data, and B gets `EPERM`.

## Cause
That fix took 3 s of silence for the end of a connection. But TCP sends no keepalives at a closed window, and its probes of the window back off. A successor that is cut off is silent too.

## Fix
Only a close, a reset or TCP's own timeout ends a connection. The keepalives now serve only to draw a reset from a host that has forgotten it.
Counting answered window probes as a sign of life was not tried, since a successor that is cut off would still lose its data.
A first version admitted the change as soon as the last connection ended. That lost a successor that reconnected during the probe, so the change waits for all 3 s.

## Cost
A lone client whose last connection stays silent is refused at an earlier address: [1572](1572-lone-client-locked-out.md).

## Test
`a_replaced_client_is_refused_although_its_successor_is_silent` in `parvol/tests/real_clients.rs`.
