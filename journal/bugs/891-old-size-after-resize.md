# 891. A client that connects just after a resize can get the old size

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
An NBD client connects as soon as `volume resize` has returned. It got the old size 17 times in 90.

## Cause
From reading the code: the command does not wait for the gateway to learn the new layout.

## Fix
None yet. What could be tried: let the command wait for the owner.

## Tests
`testing/cases/store/old-size-after-resize.py` is expected to fail.
