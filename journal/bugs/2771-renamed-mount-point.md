# 2771. A command went on after its mount point was renamed

## How it showed
An independent check of the fix for [bug 2641](2641-unmount-under-a-command.md) renamed the directory above a mount point, or the point itself after `umount --lazy`, and made the old path again. The command synced 27 of 30 lines to the host's own disk, and the mount exited with 0.

## Cause
The command's first process checked that each mount still existed, and not where. A rename does not wake a poll of `mountinfo` either.

## Fix
It compares the path too, and watches the directories above each mount point with inotify. If it cannot have a watch, it looks every 0.1 s. The command is killed, as after a removal.
Linux cannot refuse the rename, so the kill follows it: a write can still go astray if the path is made again before the first process has run. A command that uses only relative paths is killed too.

## Test
`a_command_is_killed_when_its_mount_point_is_renamed` in `parvol/tests/mount/nesting.rs`.
