# 855. A manager cannot use etcd 3.5.7 over TLS

**This bug is open.**

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
etcd offers at most TLS 1.2, as 3.5.7 does. The manager logs "ProtocolVersion" and stays inactive.

## Cause
Verified: the manager calls etcd with the cluster's own settings, which allow only TLS 1.3.

## Fix
None yet. What could be tried: allow 1.2 towards etcd.

## Tests
`testing/cases/outside/etcd-3.5-with-tls.py` is expected to fail.
