# 777. A mount's `mkfs` outlived it, and formatted the next volume that got the device

## How it showed
An independent test of the mount found it. `mkfs.ext4` was paused before it had opened the device, and its mount was killed. Another volume, mounted without `--format`, then held only `lost+found`.

## Cause
Tools got the device by its path, and held nothing. The kernel gives the lowest free number to the next user.

## Fix
Every tool that is given the device runs through `DeviceNode`. That opens it, checks its disk sequence number, and makes it the tool's standard input. Neither driver gives out a device that is open.

## What was rejected
Giving tools the guard's pipe would also put off the disconnection of an NBD device, so their requests would wait for ever.

## Test
`a_device_stays_reserved_for_as_long_as_a_tool_of_a_killed_mount_lives` in `parvol/tests/mount/tools.rs`, which failed before the fix.
Its first form stopped the tool with SIGSTOP, and failed once under load. The likely cause is that the kernel ends a stopped orphan with SIGHUP, which rightly frees the device. It now asserts that the tool lives. Nobody else has checked that change.

## Cost
None.
