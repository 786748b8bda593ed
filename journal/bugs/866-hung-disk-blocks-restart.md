# 866. A server that was stopped with a hung disk cannot start again

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
A server with a `metrics` port is stopped while one disk's file system hangs. Each start fails with "Address already in use", so its sound disks stay down.

## Cause
Verified: stuck io_uring workers keep the old process's descriptors open, and a metrics port that is taken is fatal (`roles/node/server.rs`).

## Fix
None yet. What could be tried: close the listener before exiting, and run while waiting for the port.

## Tests
`testing/cases/store/hung-disk-blocks-restart.py` is expected to fail.
