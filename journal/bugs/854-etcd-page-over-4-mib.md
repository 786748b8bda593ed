# 854. On etcd 3.4.16, no manager starts beyond about 52,000 chunks

**This bug is open.**

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
With etcd 3.4.16 and about 52,000 chunks, a starting manager logs "received message larger than max" and stays inactive.

## Cause
Verified: a page is 2,000 keys whatever their size (`metadata/etcd.rs`), and that etcd's JSON gateway passes at most 4 MiB.

## Fix
None yet. What could be tried: halve the page at that error.

## Tests
`testing/cases/outside/etcd-page-over-4-mib.py` is expected to fail.
