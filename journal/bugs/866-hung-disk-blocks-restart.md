# 866. A server that was stopped with a hung disk cannot start again

## How it showed
An independent test of the store found it in 0.2.0.
A server with a `metrics` port is stopped while one disk's file system hangs. Each start fails with "Address already in use", so its sound disks stay down.

## Cause
Verified: stuck io_uring workers keep the old process's descriptors open, and a metrics port that is taken is fatal (`roles/node/server.rs`).

## Fix
A server whose metrics port is taken warns, runs its nodes, and opens the port once it is free.

## Tests
`testing/cases/store/hung-disk-blocks-restart.py`, and `a_server_runs_while_its_metrics_port_is_taken_and_opens_it_later` in `parvol/tests/disks/servers.rs`.
