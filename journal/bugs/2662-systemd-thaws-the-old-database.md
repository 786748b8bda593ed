# 2662. `systemctl stop` and `reload` thawed a database that had been taken over

## How it showed
In a search for the causes of CI's failures, and in an independent test under systemd 252 with the shipped drop-in. A host was cut off and replaced. After `systemctl stop` there, its PostgreSQL answered up to 29 queries from its cache. A reload did the same.

## Cause
A cgroup has one `cgroup.freeze`. systemd writes 0 to that of a unit, and of each slice above it, before every job. The mount froze it again at its next look, 17 to 84 ms later.

## Fix
While its lease has expired, a mount mounts that file on itself, read-only. systemd's write fails, and its job goes on and waits. The deadline is cleared only once that is in place.
For a unit's cgroup this is done in systemd's mount namespace, which a mount in a container reaches through `/proc/1`. If it cannot, it refuses the cgroup.

| Option | |
|---|---|
| Run the database in a child of the service's cgroup | The first idea. Debian's units have `ExecStart=` of their own, `DelegateSubgroup=` needs systemd 254, and it does nothing for installed drop-ins, `--cgroup` or a pod's slice |
| Move the processes into a frozen child when the lease expires | A restart would still begin a new database in the thawed parent, which reads old data from the page cache. The moves also race with forks |
| Watch the file, and freeze again at once | It shortens the race and cannot end it |
| Deny the open with fanotify | A paused mount would hang systemd |
| Let the mount propagate from the container | The CSI holder would need a new pod, and an upgrade leaves the old one running |
| **A read-only mount of the file** | Chosen. It covers running and new processes, and needs no change to any unit |

Each mount stacks its own and lifts one, so a mount of 0.4.0 that shares the cgroup can still thaw it last.

## Cost
In an outage a service's stop now waits from its first step. If the mount and its guard are both killed then, the file stays read-only until an operator or the next mount unmounts it.

## Tests
`nobody_else_thaws_a_cgroup_while_any_of_its_leases_has_expired` in `parvol/tests/mount/cgroups.rs`. Under systemd, `restart_while_frozen` in `parvol/tests/guest/units.rs` runs with both drop-ins, and with a mount in a container.
