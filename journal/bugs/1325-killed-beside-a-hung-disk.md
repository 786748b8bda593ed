# 1325. A server that is killed while a disk hangs cannot start its sound disks

**This bug is open.**

## How it showed
An independent test of the fix for bug 866 found it, also in 0.2.0. One disk's file system is frozen, and the server gets SIGKILL. Its sound store stays locked until the thaw.

## Cause
From reading: the kernel's stuck io_uring workers keep the process's whole descriptor table. Only a clean stop closes the other nodes' files and sockets.

## Fix
None yet, and none was tried. Each disk's ring could be driven by a thread with a descriptor table of its own.
The node's thread cannot simply unshare its table, since it shares descriptors with the server's other threads. A separate thread would add a hand-over to every write.

## Tests
`testing/cases/store/hung-disk-blocks-restart.py --kill` is expected to fail.
