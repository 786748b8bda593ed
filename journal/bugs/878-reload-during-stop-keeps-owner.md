# 878. A reload late in a mount's stop leaves the volume owned

**This bug is open.**

## How it showed
An independent test of the mount found it in 0.2.0.
A mount is reloaded, or its gateway crashes, in the last moments of a stop. It exits with 0, and the next host is refused.

## Cause
Verified: a new gateway that is stopped before it is ready does not release the volume, and with no gateway nobody does (`mount/gateways.rs`).

## Fix
None yet. What could be tried: release in both cases, or exit with 1.

## Tests
`testing/cases/mounts/reload-during-stop-keeps-owner.py` is expected to fail.
