# 1160. A host that is cut off can give old answers despite its lease

**This bug is open.**

## How it showed
An independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md) cut a mount off, took its volume over, and changed the data. The causes come from reading the code.

| What the old host did | Cause | What could be tried |
|---|---|---|
| A PostgreSQL session whose files a `DROP DATABASE` had closed answered a prepared query with old data | Only a process that has a file open or mapped is suspended | Also suspend those that share writable memory with a writer |
| With 400 sessions that had each read 900 partitions, PostgreSQL answered until 12 s after the cut, 4 s after the new host's commit | The sentinel examines one process after another, and reads all descriptors of each | Stop at the first writable file, examine in parallel, and begin when the lease is overdue |
| The sentinel suspended `mount-evict`, so the fence gave up after 5 s. After `umount --lazy`, a reader could then get old data before the shutdown | `mount-evict` opens a user's file to reach the file system | Exempt it, or shut down through a descriptor that was opened earlier |
| `readdir` and `readlink` gave old names | Only the opening of regular files is held up | `FAN_ONDIR`, with an exemption for the shutdown. fanotify cannot hold up `readlink` or `stat` |

## Test
None yet.
