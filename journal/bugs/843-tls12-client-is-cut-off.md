# 843. An NBD client with TLS 1.2 is cut off after at most 256 GiB

## How it showed
An independent test of the clients found it in 0.2.0.
An NBD connection uses TLS 1.2. It fails after 2^24 records, which is at most 256 GiB, and the gateway logs nothing.

## Cause
From reading the code, and the offset agrees: rustls limits AES-GCM to 2^24 records, and TLS 1.2 cannot change keys. `Session::seal` drops the error.

## Fix
The gateway chooses the cipher, and for TLS 1.2 prefers ChaCha20-Poly1305, whose keys do not wear out. A client that offers only AES-GCM is still cut off, since going on would weaken its encryption; the gateway now logs why.

## Tests
`a_client_of_tls_1_2_gets_a_cipher_that_needs_no_new_keys` in `parvol/tests/security/roles.rs`. The script that showed the bug reads 260 GiB, and was not run again.
