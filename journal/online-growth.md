# A mount grows with its volume

## The problem
`volume resize` succeeded, and a mounted database saw nothing of it. Using the space took a stop, a new mount and `resize2fs` by hand.

## The path
The gateway already follows the layout. It reports a larger size to the mount, and so does each new gateway when it is ready, which covers a resize during a restart.

| Step | How | Not chosen |
|---|---|---|
| The NBD device | Netlink's reconfigure, with only a size | |
| The FUSE file | `FUSE_NOTIFY_STORE` of one byte at the new end, which raises the cached size. Storing no bytes worked on Linux 7.3 and did nothing on 6.1 | Invalidating the attributes was the first plan. But the loop driver reads the cached size without asking, and the file has no path left to `stat`. A `stat` through a kept descriptor would make the mount's process wait for its own gateway |
| The loop device | `losetup --set-capacity` | |
| The file system | Its own tool, started by a thread of its own | The tools wait for I/O. On the supervisor's thread, a stalled chunk would keep it from stopping the database at a takeover |

The device's size is read back, so a kernel that ignores a step causes a warning and not silence. No unmount begins while a tool runs, or `resize2fs` could find the file system unmounted and resize it without a journal.

## Growing at each mount
A host can lose its power between the resize and the growth, and a volume can grow while it is detached. So each mount also fills the volume, and nothing has to remember what is due. That would overwrite
data that someone keeps behind a smaller file system, hence `--no-grow` and the note in the changelog.

## Not tested
The NBD driver has only been run on Linux 6.1. Later kernels are believed to wait for the requests in flight before they change the size, so a resize during a stall may hold up all I/O to the device until the stall ends.
