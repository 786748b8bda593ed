# 325. A node on a block device hung `udevadm settle`

## How it showed
After any event of a node's device, udev's queue never emptied.

## Cause
The node held an exclusive `flock` on the device. To udev that means "being partitioned", and it puts the events off until it can take a shared one.

## Fix
A device is locked only by `O_EXCL`, which it was opened with already. The kernel ends that claim when the last request in flight has ended, as it does a `flock`. A file keeps its `flock`. A mount's guard takes a shared one, which does not hinder udev.

## Test
`udev_can_lock_a_device_that_a_node_uses` in `parvol/tests/disks/devices.rs` fails without the fix. The guest in `guest/package.rs` runs the real `udevadm settle` beside a node.
