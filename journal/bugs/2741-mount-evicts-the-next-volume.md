# 2741. A mount shut down another volume that had got its device

## Who found it
An independent test of mounts on the kernel's NBD driver.

## How it showed
A fenced mount was busy. An operator killed all that had `/dev/nbd0` open, which includes the guard, and unmounted. Another volume got the device before the mount looked again. The mount shut that one down, killed its writers and disconnected it.

## Cause
The new mount had the same id, device number and source, so it passed for the old one under a new name. `DeviceNode` told disks apart by `diskseq`, which the NBD driver keeps from one connection to the next.

## The fix
`DeviceNode` also remembers the device's label, and `is_reassigned` says whether it has another. The search for the mount point, the fence, `is_unused` and every tool ask that. A mount that has lost its guard holds the device open during a round of eviction.
A device with no label is nobody's, so its settings are still restored.

## Test
`a_mount_spares_another_volume_that_has_got_its_device`, which also holds the mount up before it has noticed its loss.
