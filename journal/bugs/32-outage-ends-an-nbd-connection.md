# 32. A network outage of 20 s ended an NBD client's connection

## How it showed
Packets between a client and `parvol attach --listen` were lost for 20 s. The gateway's kernel dropped the connection, and the client's
I/O failed or hung. It took Linux 6.15 or later.

## Cause
NBD connections were tuned like links to nodes, which are dialled again. With retransmissions at most a second apart, TCP's 15 retries
last 15 s. Keepalive likewise ended an idle connection after 150 s.

## Fix
Connections of NBD clients keep TCP's own backoff, and keepalive waits as long: about 15 minutes. They may resume up to two minutes after an
outage. A long `TCP_USER_TIMEOUT` would avoid that delay, but would also drop a client that merely does not read.

## Test
`a_clients_connection_outlasts_an_outage_that_ends_a_link_to_a_node` in `parvol/tests/real_clients.rs`. Without the fix, the connection is reset.
The longer keepalive has no test.
