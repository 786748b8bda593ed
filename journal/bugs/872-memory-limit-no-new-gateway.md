# 872. In a full memory cgroup, a mount's new gateway may never start

## How it showed
An independent test of the mount found it in 0.2.0.
The mount's process is in a full memory cgroup (v1), and its gateway crashes. I/O can wait for good.

## Cause
Verified by the stack: the new process waits for write-back before it can make itself an I/O flusher (`mount/launcher.rs`).

## Fix
The mount's process becomes an I/O flusher before it starts any thread, and its children inherit that.

## Tests
`under_a_memory_limit_a_mount_is_an_io_flusher_or_refuses_to_start` in `parvol/tests/guest/main.rs` checks the flag. The script that showed the bug ran without the capability, which [871](871-memory-limit-deadlock.md) now refuses.
