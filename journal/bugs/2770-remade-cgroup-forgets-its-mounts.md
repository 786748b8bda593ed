# 2770. A command did not hold a mount whose cgroup had been made again

## How it showed
An independent check of the fix for [bug 2641](2641-unmount-under-a-command.md) mounted a log with `--cgroup`, removed that cgroup and made it again, and started a second mount's command there. SIGTERM then released the log's volume at once. 17 of 20 synced lines went to the bare directory, and both mounts exited with 0.

## Cause
The mark by which a command finds the other mounts of its cgroup was an extended attribute of the cgroup's directory, and went with it.

## Fix
Each mark is also a record of the cgroup's path and the mount point, in a file beside the mount's socket in `/run`. The device's guard removes that file. The attribute stays, since containers may share a cgroup and not `/run`. Such containers still lose the mark when the cgroup is made again.
Setting the attribute again from time to time lost: a command can start first.

## Test
`a_command_holds_the_mounts_of_a_cgroup_that_has_been_made_again` in `parvol/tests/mount/nesting.rs`.
