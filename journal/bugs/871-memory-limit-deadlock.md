# 871. A mount can deadlock in a memory cgroup that it shares with a writer

**This bug is open.**

## How it showed
An independent test of the mount found it in 0.2.0.
A mount without `CAP_SYS_RESOURCE` shares a memory limit (cgroup v1) with a buffered writer. I/O stops for good.

## Cause
Verified: the failure of `PR_SET_IO_FLUSHER` is ignored, so the gateway waits for write-back that only it can do.

## Fix
None yet. What could be tried: refuse or warn, and keep dirty data well under the cgroup's memory.

## Tests
`testing/cases/mounts/memory-limit-deadlock.py` is expected to fail.
