# 823. A revoked client kept its connection

## How it showed
An independent test of the clients found it. In 21 of 50 revocations, an NBD client that had just moved a few MiB went on reading and writing.

## Cause
A revocation only noted the connection, for the next poll to close. In between, the loop could hand it to a worker thread, and the poll then found nothing to close. Nodes ran the same code.

## Fix
A distrusted connection shows no more input and cannot be handed over, which `TlsTransport::detach` asserts. It costs nothing.

## Tests
`a_revoked_connection_does_not_escape_to_a_worker` in `workers/tests/conformance/offloading.rs`.
