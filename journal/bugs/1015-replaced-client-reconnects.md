# 1015. A replaced client reconnected and wrote over its successor

## How it showed
A review of the documents' limits found it in 0.2.0. Client A hangs, and B becomes the writer. A wakes, finds its connection closed, reconnects as QEMU does, and repeats its unanswered writes. It is now the newest, so B is closed and overwritten.

## Cause
The gateway knew connections, and not clients.

## Fix
On a Unix socket the kernel names the peer's process. When one process replaces another that is still connected, the gateway remembers the old one, and refuses its changes. A process may still replace its own connection, or come back after closing it.

The cost is that a stray write beside a running virtual machine now gives that machine write errors until it or the gateway is restarted. Before, it went on over a disk that had changed under it.

A process is named by the inode of its `SO_PEERPIDFD`. Before Linux 6.9 its id and start time serve, and the kernel shows neither for one outside the gateway's PID namespace.

## Over TCP
A first argument said that nothing could be done there. An independent review found that it holds only where both clients share an address and a credential.
The gateway now refuses the replaced client's address and credential, each if the successor has another. An outage can close a TCP connection, so that holds unless the client has sent `NBD_CMD_DISC`.

Refusing for good would break a live migration back to the first host. So a replaced connection with no request in progress stays open, and if it disconnects before any change of it has been refused, its host may write again.
The cost is that a host whose client died and was replaced cannot write until the gateway is restarted.
That rule was wrong both ways, and [1309](1309-tcp-fence-by-address.md) replaced it.

## What remains
Clients that share an address and a credential, or a proxy, [cannot be told apart](../impossible-at-the-edges.md#row-15-a-replaced-client-that-looks-like-its-successor).
A proxy is fenced with all its clients, once another writer has replaced one of them.

## Tests
`a_replaced_process_that_reconnects_to_a_unix_socket_cannot_write` and `a_replaced_host_that_reconnects_over_tcp_cannot_write` in `parvol/tests/real_clients.rs`; `a_replaced_client_is_recognised_by_its_credential` in `parvol/tests/security/roles.rs`.
