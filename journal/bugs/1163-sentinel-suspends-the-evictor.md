# 1163. The sentinel held up the shutdown of its file system

## How it showed
In an independent test of the lease ([789](789-cut-off-host-answers-from-its-cache.md)). `mount-evict` was suspended, so the fence gave up after 5 s. After `umount --lazy`, a reader then got old data before the shutdown.

## Cause
`mount-evict` opened a user's file to reach the file system. That made it a user, and the open waited for the lease.

## Fix
It copies the user's descriptor with `pidfd_getfd`, which opens nothing. It calls itself `parvol-evict`, and a process of that name is neither suspended nor killed.

## Test
The independent test's script passes, also after `umount --lazy` and with `--on-fence wait`.
`a_suspended_reader_reads_nothing_more_after_a_lazy_unmount` in `parvol/tests/mount/eviction.rs` was added later.
