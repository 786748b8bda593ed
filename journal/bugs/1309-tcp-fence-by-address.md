# 1309. Over TCP, a replaced NBD client can still win, and a lone one can be locked out

## How it showed
An independent test of the fix of [1015](1015-replaced-client-reconnects.md) found two cases, each in 3 of 3 runs.

- A writes. A tool on its host writes and disconnects cleanly. B takes over from another address. A then reconnects and overwrites B's data, as in 0.2.0, and B is refused.
- One QEMU reconnects from a second address and then from the first, as when a route fails over and back. Its writes get `EPERM` until the gateway restarts. 0.2.0 served it.

## Cause
The gateway took an address for a client. But two clients can share one, so the tool's departure cleared A too. And one client can have two, so it was fenced as its own predecessor.

## Fix
The gateway remembers every writer that did not disconnect, and refuses it once it is known not to be the present writer. A process or a credential shows that, and so does a name, which a client may now give in its export, as `VOLUME/NAME`.
An address shows it only if the writer still has its own connection, since a client gives one up before it reconnects. The gateway finds that out with keepalives, for 3 s.

| Other rules | Why not, by reasoning |
|---|---|
| Ignore addresses | Without TLS or names, every replaced client would win again |
| Take a connection for alive until it closes | In the second case the gateway never sees a close |
| Demand names, or let the operator list a client's addresses | A lone client of 0.2.0 would stop working |

## Cost
A client that returns to an earlier address waits 3 s. A replaced client that only its address gives away now wins if its successor has gone or is cut off, which is [just how the lone client looks](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor).
A host on which a nameless client has crashed or reconnected counts as replaced even if the next one there disconnects.
[1570](1570-successor-that-only-reads.md) and [1571](1571-silent-successor.md) have since narrowed that: a successor that is cut off, or has reconnected, is protected.

## Tests
The four that play `returning_clients.py` in `parvol/tests/real_clients.rs`, and `testing/cases/outside/replaced-client-wins-after-a-tool.py`.
