# 873. Reloading a mount while etcd is at its quota stops its I/O

**This bug is open.**

## How it showed
An independent test of the mount found it in 0.2.0.
etcd has raised `NOSPACE`, and a mount is reloaded. All its I/O waits.

## Cause
Verified: the check before a reload only reads, and the attachment needs a write. The old gateway is killed between them (`mount/gateways.rs`).

## Fix
None yet. What could be tried: check that an attachment could be granted now.

## Tests
`testing/cases/mounts/reload-at-etcd-quota.py` is expected to fail.
