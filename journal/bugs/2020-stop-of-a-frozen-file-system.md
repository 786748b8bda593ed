# 2020. A stop never ended if the file system was left frozen

## How it showed
An independent test let a backup's hook die between `fsfreeze -f` and `-u`, and then sent the mount SIGTERM. The mount said "busy" for ever, and kept the volume.

## Cause
Linux unmounts a frozen file system, but that keeps its device. `fsfreeze -u` then has no mount point to act on.

## The fix
A request to stop thaws the file system first. If the device is still claimed a second after the unmount, as after somebody else's `umount`, the mount mounts it again out of sight and thaws that.

## Test
`a_stop_ends_although_the_file_system_was_left_frozen` in `parvol/tests/mount/stop.rs`.
