# 1302. A manager sent its metadata across a network in the clear, unasked

## How it showed
An independent reading of the manual found it among the limits of C10. Only TCP's checksum guarded the way to an etcd at `http://`, even in a cluster with TLS.
Each record has a checksum, so a flipped bit gave no wrong record. But one that flipped on the way there was stored, and a confirmed change then needed `manager recover`.

## Cause
`--insecure` was demanded for listening, and not for calling.

## Fix
A manager refuses an etcd beyond loopback without TLS, unless `--insecure` is given. NBD needed that already. It costs an upgrade step.

## What cannot be seen
Plain NBD has no checksum. A write whose bit has flipped past TCP's is, byte for byte, a sound write of the other data, which must be served. The same holds for a read's reply at the client. It does not hold for etcd, as an independent review noted: the manager could read a value back before it confirms. That became bug [1467](1467-garbled-change-confirmed.md).

## Test
`an_etcd_beyond_loopback_needs_tls_or_insecure` in `parvol/tests/environment/etcd.rs`. Without the fix the manager served.
