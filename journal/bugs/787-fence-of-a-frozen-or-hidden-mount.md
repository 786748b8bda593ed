# 787. A fence hung near the limit of tasks, or left a frozen or hidden file system behind

## How it showed
An independent test of the fixes to mounts found three cases.

| Case | Cause | Fix |
|---|---|---|
| With room for exactly two more tasks, no writer was killed and the mount never ended. The fix of [bug 776](776-direct-write-succeeds-after-a-fence.md) caused this. | The child had no thread for the shutdown, which waited for a write that the mount withheld until the child was done. | The mount waits for 5 s at most. |
| After a takeover under `fsfreeze`, the mount stayed busy and its device leaked. | A frozen file system outlives its unmount. | The shutdown thaws it. |
| A file system under another mount went on serving its page cache. | Its users' files were tried as a way in only if it was in no table of mounts. | They are tried until a shutdown has succeeded. |

A second test found that a killed mount still leaked a frozen ext4's device, and that a paused gateway kept it busy. The sentinel now repeats the shutdown once the device has failed, and a gateway dies with its mount.

The first test also took 5.1 s to have 501 writers killed, probably since each confirmation reads all of `/proc`. The file system is shut down first, so only their own caches can answer meanwhile. That became [1500](1500-many-writers-outlive-a-takeover.md).

## Tests
`a_takeover_near_the_limit_of_tasks_kills_the_writers` in `parvol/tests/mount/stop.rs`; `a_frozen_mount_ends_at_a_takeover` and `a_file_system_is_shut_down_although_another_mount_hides_it` in `parvol/tests/mount/loss.rs`.
The first two were not run without the fix, since they then leak a device. The independent test's scripts showed both.
