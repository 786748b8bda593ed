# 878. A reload late in a mount's stop leaves the volume owned

## How it showed
An independent test of the mount found it in 0.2.0.
A mount is reloaded, or its gateway crashes, in the last moments of a stop. It exits with 0, and the next host is refused.

## Cause
Verified: a new gateway that is stopped before it is ready does not release the volume, and with no gateway nobody does (`mount/gateways.rs`).

## Fix
A mount that stops with no ready gateway ends whichever it has, and releases the volume itself. If a gateway was attaching, the mount first repeats its request, so that no copy of it can land after the release.

## Tests
`a_stop_releases_the_volume_although_its_gateway_is_not_ready` in `parvol/tests/mount/stop.rs`.
