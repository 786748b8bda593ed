# 873. Reloading a mount while etcd is at its quota stops its I/O

## How it showed
An independent test of the mount found it in 0.2.0.
etcd has raised `NOSPACE`, and a mount is reloaded. All its I/O waits.

## Cause
Verified: the check before a reload only reads, and the attachment needs a write. The old gateway is killed between them (`mount/gateways.rs`).

## Fix
The check before a reload asks with `to_attach`. The manager then refuses if its store is known to refuse changes, or its metadata is outdated. An older manager ignores the word.

Taking the epoch before the old gateway is killed would also cover a store that fails a moment later. It was rejected, since the mount would have to ignore its gateway's report of a fence for as long as that request might land.

## Tests
`a_reload_is_refused_while_etcd_is_at_its_quota` in `parvol/tests/mount/restart.rs`.
