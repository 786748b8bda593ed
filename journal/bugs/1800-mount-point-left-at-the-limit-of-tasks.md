# 1800. A mount near its limit of tasks left the mount point that it had made

## How it showed
`a_takeover_near_the_limit_of_tasks_kills_the_writers` failed in CI, and in one run of 36 when the limit was never lifted. No data is affected.

## Cause
Since [bug 788](788-killed-mount-cannot-die.md), a child process removes the directory, and that was tried once. The evictor's threads probably held the last free tasks at that moment.

## Fix
The removal waits up to 10 s for a free task. Making every tool wait would have delayed the rounds that kill writers, and those tools are tried again anyway.

## Test
`a_mount_point_is_removed_once_there_is_room_for_a_task` in `parvol/tests/mount/stop.rs`, which fails without the fix.
