# 2722. A name did not protect a client behind a proxy to a Unix socket

## Who found it
An independent test of the database's host.

## How it showed
A proxy, as `ssh -L PORT:SOCKET` is one, lost its client with a write unanswered, and closed its side. A successor wrote that block. The first client returned, and its repeat overwrote that.

## Cause
Every close of a Unix socket counted as a goodbye, because no outage closes one. That is true of the socket, and not of what is behind a proxy. Over TCP a close already counted only for clients without a name.

## The fix
One function, `is_close_a_goodbye`, for both kinds of endpoint. It never holds for a client with a name of its own.
The cost: such a client that dies at a socket, and is then replaced, needs a new name, as it does at a port.

## Test
`a_close_of_a_unix_socket_is_no_goodbye_for_a_client_with_a_name`.
