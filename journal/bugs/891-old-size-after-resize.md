# 891. A client that connects just after a resize can get the old size

## How it showed
An independent test of the store found it in 0.2.0.
An NBD client connects as soon as `volume resize` has returned. It got the old size 17 times in 90.

## Cause
The command returns when the manager has the new size. A gateway hears of it a moment later, and NBD tells a client the size only once.

## Fix
For each handshake the gateway asks a manager for the size, and holds the handshake until its own layout is as large. Handshakes share queries, and a caller that has yet to authenticate causes none.

Asking for the layout was tried first, and the test still failed: a layout keeps the old size until the nodes have stored the new one.
Letting the command wait for the owner would need a new message, and would cover neither readers nor callers of the API.

The cost is one call to a manager for each connection. If none answers, the handshake goes on after at most a second with the size that is known.

## Tests
`a_client_that_connects_right_after_a_resize_is_told_the_new_size` in `parvol/tests/readers.rs`, and `a_manager_that_never_answers_keeps_no_client_out` in `nbd/tests/gateway/misbehaviour.rs`.
