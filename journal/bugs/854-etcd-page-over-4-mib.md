# 854. On etcd 3.4.16, no manager starts beyond about 52,000 chunks

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
With etcd 3.4.16 and about 52,000 chunks, a starting manager logs "received message larger than max" and stays inactive.

## Cause
Verified: a page is 2,000 keys whatever their size (`metadata/etcd.rs`), and that etcd's JSON gateway passes at most 4 MiB.

## Fix
A scan halves its page at that error, and lengthens it by a quarter after each answer. No value exceeds a transaction's 1,400 KiB, so a page of one key always fits.

## Tests
`a_scan_asks_for_fewer_keys_if_an_answer_is_too_large` in `manager/tests/etcd_members`, through a proxy that gives that etcd's error.
The case `outside/etcd-page-over-4-mib.py` needs etcd 3.4.16, and has not been run on the fix.
