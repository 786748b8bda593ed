# 1305. A new mount waited for another volume's stalled device

## How it showed
`make test` deadlocked. One test had cut a mount off, another ran `sfdisk`, which syncs every device, and from then on no `parvol mount` on that machine started.

## Cause
The kernel keeps a device from being opened while `sync` waits for it. A mount opened every loop device of parvol's, to find those that killed mounts had left.

Bug 1165 was part of the same deadlock.

## Fix
It leaves alone a device that has requests in flight, since a dead one has none for long. The tests' `sfdisk` no longer syncs, since that held up `mkfs` in other tests too.

## Test
`a_mount_starts_beside_a_stalled_device_that_cannot_be_opened` in `parvol/tests/mount/eviction.rs`. A named pipe over the device makes its opens wait, since a real `sync` would hold up the whole machine.
