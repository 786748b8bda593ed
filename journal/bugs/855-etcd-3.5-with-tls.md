# 855. A manager cannot use etcd 3.5.7 over TLS

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
etcd offers at most TLS 1.2, as 3.5.7 does. The manager logs "ProtocolVersion" and stays inactive.

## Cause
Verified: the manager calls etcd with the cluster's own settings, which allow only TLS 1.3.

## Fix
Towards etcd the manager also offers TLS 1.2, with ciphers for RSA keys as well. Between parvol's own programs only 1.3 is used, as before. It costs nothing.

## Tests
`testing/cases/outside/etcd-3.5-with-tls.py`, which failed without the fix. It puts etcd behind a proxy that has only TLS 1.2; etcd 3.5.7 itself and an RSA key were not tried.
