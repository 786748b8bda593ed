# 871. A mount can deadlock in a memory cgroup that it shares with a writer

## How it showed
An independent test of the mount found it in 0.2.0.
A mount without `CAP_SYS_RESOURCE` shares a memory limit (cgroup v1) with a buffered writer. I/O stops for good.

## Cause
Verified: the failure of `PR_SET_IO_FLUSHER` is ignored, so the gateway waits for write-back that only it can do.

## Fix
A mount that may not become an I/O flusher refuses to start if it is under a memory limit of cgroup v1, and names the capability (`mount/src/reclaim.rs`).
A smaller limit on dirty data was rejected: a database's own memory can fill the group, and the last few dirty pages then cause the same wait.

## Tests
`under_a_memory_limit_a_mount_is_an_io_flusher_or_refuses_to_start` in `parvol/tests/guest/main.rs`.

## Cost
Such a mount needs `CAP_SYS_RESOURCE`. A limit that is set after the mount has started is not noticed.
