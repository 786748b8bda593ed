# 1015. A replaced client reconnected and wrote over its successor

## How it showed
A review of the documents' limits found it in 0.2.0. Client A hangs, and B becomes the writer. A wakes, finds its connection closed, reconnects as QEMU does, and repeats its unanswered writes. It is now the newest, so B is closed and overwritten.

## Cause
The gateway knew connections, and not clients.

## Fix
On a Unix socket the kernel names the peer's process. When one process replaces another that is still connected, the gateway remembers the old one, and refuses its changes. A process may still replace its own connection, or come back after closing it.

The cost is that a stray write beside a running virtual machine now gives that machine write errors until it or the gateway is restarted. Before, it went on over a disk that had changed under it.

## What remains
Take two runs in which the gateway cannot see the peer's process. In both, A connects and writes, and then B does. A third connection then comes from A's host, with A's credential, and sends a write.

1. It is A, repeating an old write. That should be refused.
2. It is a new process, to which the operator has failed back. That must be served, or no client could be started again on that host.

NBD's handshake carries flags and an export's name, and nothing that names a client or an earlier session. The source port is new in both runs, and a client need not resume its TLS session. A new process may send the same write with the same cookie.
So the gateway receives the same bytes in both runs, and must answer alike. Refusing by address or credential fails run 2, and cannot tell A from B if they share those. The same holds behind a proxy, whose process is all that the gateway sees.

A gateway that has been restarted is a new attachment, and cannot know whom the operator means it for. The missing identity has to come from outside: a new address for the successor, as [nbd.md](../../docs/nbd.md#fencing-a-client) says.

A process is named by the inode of its `SO_PEERPIDFD`. Before Linux 6.9 its id and start time serve, and the kernel shows neither for one outside the gateway's PID namespace.

An independent review found that this argument holds only where both clients share an address and a credential. Otherwise the gateway could refuse the replaced one's, which has not been tried.
It also showed that a proxy of one process is fenced with all its clients, once a local writer has replaced one of them.

## Tests
`a_replaced_process_that_reconnects_to_a_unix_socket_cannot_write` in `parvol/tests/real_clients.rs`.
