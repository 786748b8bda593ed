# 872. In a full memory cgroup, a mount's new gateway may never start

**This bug is open.**

## How it showed
An independent test of the mount found it in 0.2.0.
The mount's process is in a full memory cgroup (v1), and its gateway crashes. I/O can wait for good.

## Cause
Verified by the stack: the new process waits for write-back before it can make itself an I/O flusher (`mount/launcher.rs`).

## Fix
None yet. What could be tried: set the flag in the mount's process, whose children inherit it.

## Tests
`testing/cases/mounts/memory-limit-no-new-gateway.py` is expected to fail.
