# 853. A wrong new credential silently ends a gateway's renewal of its grant

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
A gateway's directory gets another volume's credential, and nothing is logged. Its I/O stalls once the manager's credential is renewed and the old one revoked.

## Cause
From reading the code: while a new credential is waiting, the gateway asks for a grant only with that one, and drops the refusal (`layout_watcher.rs`).

## Fix
The gateway logs each new reason for which its new credential gets no grant. Whenever the signer has changed and that has given it none, it asks with the present credential.

## Tests
The case `outside/unusable-renewal-stops-grants.py`.
