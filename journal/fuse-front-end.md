# FUSE inside the gateway

## Problem

PostgreSQL on `parvol mount` made 0.26 of its local rate, and its commits' p99 was 8 times the local one. A local file behind the same
path did little better, so the path was to blame: nbdfuse carried ten requests at a time, each crossed two more sleeping threads, and
every commit ended with a flush that did nothing.

## A library, or our own protocol

| | `fuser` 0.21 | Our own |
|---|---|---|
| Takes over a live descriptor | No. `Session::from_fd` waits for `FUSE_INIT`, and fails on any other request | Yes: the session has no state |
| Runs in the gateway's loop | No. `run` and `spawn` block in `read` on threads of their own, and the parser is private. Each request would wake a thread and cross to ours | Yes |
| Reads into memory that we choose | No, so a killed process takes its requests with it on kernels before 6.9 | Yes |

That is from its source. We did not time it, since the first row rules it out. One file needs eight opcodes, and `abi.rs` and `session.rs` are 270 lines.

## The write-through setting outlives a mount

[We had refused](mounting-a-volume.md) to declare the loop device write-through, because its next user would lose its flushes. Now the shell that holds
the device undoes the setting, and only then detaches it. So the device no longer frees itself at its last close. If the mount and that shell are both killed,
the device stays attached and nobody is given it. The next mount frees it, knowing it by its file's inode number and by the lock that the shell no longer holds.

## What the kernel's queues do not allow

- A loop device has 128 tags unless its module was loaded with more, although the front end takes 512 requests.
- The loop driver's worker calls `fallocate` for a trim and waits, holding the inode's lock. A trim of a stalled chunk therefore holds up other requests.
  We cannot answer it early: the driver sends the same call for write-zeroes, which must be durable.
