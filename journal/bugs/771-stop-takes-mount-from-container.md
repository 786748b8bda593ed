# 771. One SIGTERM took the mount from a database in a container

## How it showed
An independent test of the mount found it. The container saw the mount point's parent at another path. After the signal its queries failed with `No such file or directory`.

## Cause
Users were recognised by the text of their links in `/proc`. None matched, so the mount point was removed, which detaches every copy of the mount.

## Fix
Users and writers are found by one rule, in `mount/src/identity.rs`: by the mount's id, or by the file system's device number. A mount that could not see other users' processes detaches no copy.

## Test
`a_container_that_sees_the_mount_at_another_path_keeps_it_until_it_is_done` in `parvol/tests/mount/stop.rs`, which failed before the fix.

## Cost
None.
