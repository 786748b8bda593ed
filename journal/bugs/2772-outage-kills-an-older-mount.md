# 2772. An outage killed a mount of 0.4.0 that shared a cgroup with a newer one

## How it showed
An independent check of the fix for [bug 2662](2662-systemd-thaws-the-old-database.md) restarted one of a database's two mounts on the new program, and paused the nodes for 9 s. The older mount and PostgreSQL died of SIGKILL in 4 of 4 runs. Two old mounts survived, and so did two new ones.

## Cause
By the code, which the logs fit: the new mount makes `cgroup.freeze` read-only while its lease has expired. 0.4.0 writes that file even if the cgroup is frozen, fails, and never clears its deadline.

## Fix
No code has changed. 0.4.0's side cannot be mended, and without the protection bug 2662 returns. The changelog and the upgrade guide now say to stop all mounts that share a cgroup before any of them starts again.

## Test
None. Mounts that mix the two versions on one cgroup still fail in this way.
