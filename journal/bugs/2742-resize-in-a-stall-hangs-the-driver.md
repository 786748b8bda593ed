# 2742. A resize during a stall could hang the NBD driver for good

## Who found it
An independent test of mounts on the kernel's NBD driver.

## How it showed
On Linux 6.12 one request waited for a chunk without a majority, and the volume was resized. All I/O of the device then waited. After a takeover the mount never ended, and no other volume could be mounted on that host.

## Cause
From 6.9 on, the driver freezes the queue to change the size. It waits for the requests in flight while it holds its own lock and that of generic netlink. With no timeout it keeps the requests of a closed socket until a disconnect, which needs both locks.
The wait was also in a thread of the mount, so a killed mount could not have closed its files, and its sentinel would not have woken.

## The fix
- The socket stays open until the disconnect has ended, and a thread answers every request with EIO meanwhile. The mount does that after its last gateway, and the sentinel after a kill. Answering only what is outstanding and then closing lost: a request and a resize could follow.
- A child process resizes.
- A resize begins only once the requests of a recent moment have been answered, which the mount reads from the slots. Waiting for an idle device lost, since a busy one would never grow.

The driver offers no resize that can be given up. So a stall that begins in the moment before a resize still holds up the device and the host's generic netlink until it ends or the volume is lost. If the mount and its sentinel are both killed just then, only a reboot helps.

## Test
`a_resize_waits_out_a_stall_and_does_not_keep_a_lost_or_killed_mount_from_ending`.
