# 843. An NBD client with TLS 1.2 is cut off after at most 256 GiB

**This bug is open.**

## How it showed
An independent test of the clients found it in 0.2.0.
An NBD connection uses TLS 1.2. It fails after 2^24 records, which is at most 256 GiB, and the gateway logs nothing.

## Cause
From reading the code, and the offset agrees: rustls limits AES-GCM to 2^24 records, and TLS 1.2 cannot change keys. `Session::seal` drops the error.

## Fix
None yet. What could be tried: prefer ChaCha20-Poly1305 for 1.2, and close and log when sealing fails.

## Tests
`testing/cases/clients/tls12-client-is-cut-off.py` is expected to fail.
