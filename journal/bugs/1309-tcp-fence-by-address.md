# 1309. Over TCP, a replaced NBD client can still win, and a lone one can be locked out

**This bug is open.**

## How it showed
An independent test of the fix of [1015](1015-replaced-client-reconnects.md) found two cases, each in 3 of 3 runs.

- A writes. A tool on its host writes and disconnects cleanly. B takes over from another address. A then reconnects and overwrites B's data, as in 0.2.0, and B is refused.
- One QEMU reconnects from a second address and then from the first, as when a route fails over and back. Its writes get `EPERM` until the gateway restarts. 0.2.0 served it.

## Cause
By reading, the tool's `note_departure` clears `identities`, and `replace_writer` fences any address that the next writer lacks.

## Fix
None yet. What could be tried: remember every writer that never disconnected cleanly, and let the operator name addresses that are one client's.

## Test
`testing/cases/outside/replaced-client-wins-after-a-tool.py` is expected to fail. The second case has none.
