# 824. A client that was revoked together with its gateway could still write

## How it showed
An independent test of the clients found it. One command revoked a gateway and its client. The client then connected and sent a write, which landed when the gateway was given a new credential.

## Cause
A revoked gateway is refused the layouts, which carry the list of revocations. It went on taking commands, and at its renewal resumed them before it had the list.

## Fix
A gateway that a manager refuses as revoked takes no command from a TLS client until it has a layout again, and closes the revoked ones first. Its requests were waiting anyway, so this costs nothing.

Suspending on any refusal would have been simpler, but an expired credential or a wrong clock must not stop open connections (C8).

For a while this fix did nothing, as a later independent test of the clients found. It looked for a TLS alert that a fix to mounts had begun to turn into a sentence. Both now use `CallError::is_revocation`.

## Tests
The case `clients/revoked-with-its-gateway.py` in `testing/cases`.
