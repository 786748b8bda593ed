# 321. A refused new connection closed the working ones

## How it showed
The credential of the manager that had signed a gateway's grant expired. The volume stalled at its next request of a size that it had not used before.

## Cause
A gateway opens a connection for each size of request when it first needs one. The node refused the new one, rightly. The gateway took any closed connection for the loss of the node, and closed all the others, which it could not open again.

## Fix
A connection on which the node has never answered takes no other with it. An open one stands in for it, for a second and four times as long as the failure took, and then it is dialled again. `volume verify` shares that code.

Rejected on paper: opening every connection at the start, which costs five handshakes for each node and does not help after one is lost; and accepting a grant whose signer has expired, which would leave a stolen manager's key useful for ever.

Nodes already kept their other connections, but do not use them in place of a new one: [332](332-expired-nodes-open-no-channel.md).

## Test
`parvol/tests/security/expiry.rs` lets real credentials expire, and its test of the manager's stalls without the fix. `client/tests/volume/failover.rs` has the same in virtual time, and checks that the separate connections return.
