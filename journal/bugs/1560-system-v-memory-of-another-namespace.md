# 1560. A takeover killed the sessions of a database in another IPC namespace

## How it showed
In an independent test, an outage froze a PostgreSQL on a local disk, and a takeover killed its sessions. The fix of [1505](1505-late-and-missed-by-the-lease.md) caused it, so no release has it.

## Cause
Memory was known by its device and inode. The inode of a System V segment is its id, which each IPC namespace counts from zero.

## Fix
A segment is known by its namespace, its id and the time of its creation, and never equals anonymous memory. The time is needed since a killed container's namespace passes its number on.

## Cost
A segment does not count if the kernel gives no such time, as for huge pages or before Linux 5.18 ([1160](1160-old-answers-despite-the-lease.md)).

## Test
`a_session_with_another_namespaces_system_v_memory_is_spared` in `parvol/tests/mount/eviction.rs`.
