# 779. SIGTERM at the limit of tasks, or SIGUSR1 to all its processes, ended a mount

## How it showed
An independent test of the mount found it. The first aborted it and lost closed files. The second killed the database.

## Cause
A thread that only prints advice was started with a call that panics. The guard did not block SIGUSR1, and its death counts as a loss.

## Fix
That thread may fail to start. Every child blocks SIGUSR1. An eviction that gets no thread does its work on the caller's.

## Test
`a_stop_at_the_limit_of_tasks_loses_nothing` in `parvol/tests/mount/stop.rs`, and `a_request_to_reload_may_go_to_all_its_processes` in `restart.rs`. Both failed before the fix.

## Cost
At the limit, a stop waits until `umount` can be started.
