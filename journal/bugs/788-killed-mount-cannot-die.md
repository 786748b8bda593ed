# 788. A mount that was stopped in a stall, and then killed, could never end

## How it showed
An independent test of the mount found it in 0.2.0. With an idle copy of the mount in another namespace, the killed process stayed in the kernel, and `--resume` refused for good.

## Cause
Removing the mount point unmounts the last copy, which waits for the disk. The process that did so held the disk's connection open, and its gateway was dead.

## Fix
`rmdir` runs as a child process, like everything else that can wait for the device.

## Test
`a_mount_can_be_killed_while_it_removes_its_mount_point_in_a_stall` in `parvol/tests/mount/stop.rs`. It was not run without the fix, since it then leaves a process that cannot be killed.
