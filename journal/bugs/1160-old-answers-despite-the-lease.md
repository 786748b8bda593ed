# 1160. A host that is cut off can give old answers despite its lease

**This bug is open.**

## How it showed
An independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md) cut a mount off, took its volume over, and changed the data. The causes come from reading the code.

| What the old host did | Cause | What could be tried |
|---|---|---|
| With 400 sessions that had each read 900 partitions, PostgreSQL answered until 12 s after the cut, 4 s after the new host's commit | The sentinel examines one process after another, and read all descriptors of each. It now stops at a process's first writable file there, but still reads all of any other process. The effect was not measured | Examine in parallel, and begin when the lease is overdue |
| `readdir` and `readlink` gave old names | Only the opening of regular files is held up | `FAN_ONDIR`, with an exemption for the shutdown. fanotify cannot hold up `readlink` or `stat` |

Two more cases are fixed, and each leaves a gap:

- [1162](1162-session-with-no-file-open.md): a session with no file open is still missed if its shared memory has a name, or if no process of its database has a file open for writing.
- [1163](1163-sentinel-suspends-the-evictor.md): where `pidfd_getfd` is refused, the shutdown after `umount --lazy` still comes only as the readers are freed.

## Test
`known_issue_a_mount_that_reaches_nobody_gives_old_names` in `parvol/tests/mount/lease.rs`.
