# 19b. A stolen key outlasted a new authority

## How it showed
After the three rounds that replace the authority, an NBD connection that had been opened with a stolen key still read and wrote.

## Cause
Gateways are left running through a renewal, and a certificate was checked only in the handshake.

## Fix
When a renewal withdraws an authority, the gateway checks the other end of every connection again, nodes included, and closes those that
fail or are still in their handshakes. It checks as of the time of the handshake, so a certificate that has merely expired ends no I/O.

## Test
`a_gateway_drops_the_clients_of_an_authority_that_was_replaced_and_still_releases_its_volume` in `parvol/tests/security/credentials.rs`.
Without the fix, the old connection reads for ever.
