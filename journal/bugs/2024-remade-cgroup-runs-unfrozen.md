# 2024. A cgroup that was made again ran unfrozen for up to 0.1 s

**This bug is open.** What is left is a use that C6 nearly excepts, and its only known fix was rejected for its cost.

## How it showed
An independent test cut a host off, took its volume over, and restarted the old service, which removed its cgroup and made it again. In 9 of 10 restarts it read old data.

## Cause
A new cgroup is not frozen, and the mount looked only ten times a second. Looking more often cannot close that: the takeover has returned, so no time is left in which to act.

## The fix
While the lease has expired, the mount *pins* each cgroup, and makes it if it is missing. The deadline that kills a late mount is cleared only when every cgroup is frozen and pinned.

| Pin | Result |
|---|---|
| A child cgroup | Service managers remove children first |
| That child, mounted on itself | Kept. But Linux lets a mount point be removed from a namespace in which it is none, and a cgroup's limits may allow no child |
| A process | It is killed with the service |
| **A process that is stopped at its exit, by `PTRACE_O_TRACEEXIT`** | Chosen too. Since Linux 6.0 no signal reaches it. It is made beforehand, and moving it in took 0.1 ms. The mount tries to kill it, and refuses the cgroup if that works |
| A process that waits for a direct read of the volume | Not built. It would have to be started in the outage, and a late answer would free it |
| Freezing the parent, or forbidding it children | Not built. It would harm the cgroup's siblings |

The file system's answers could be stopped instead. A shutdown is what an outage must not cause, and dropping its cache leaves dirty and mapped pages.
Holding up opens with fanotify, as 0.3.0 did, would work for opens, though not for `stat` or `readlink`. It was rejected for its cost: every open on the host's mount waits for the mount in each outage ([2021](2021-the-search-for-users-harms-the-host.md)).

## What is left
A program that moves every process out, and that sees none of the mount's mounts, still removes the cgroup. `rmdir` refuses a cgroup for three reasons only: a process, a child, and a mount in the caller's namespace. That program removes the first two, and the third does not apply to it. Root may do both, so permissions do not help. That shows that the removal cannot be refused, and not that the old answer cannot be.

The same program, run while the database is still there, moves that out and so thaws it. It is then a cache outside the mount's cgroups, which C6 excepts. systemd and container runtimes kill a cgroup's processes, and do not move them.
The pin's process also ends with the mount, so only the mount point guards the moment between a mount's death and its file system's shutdown.

A service that runs `parvol cgroup add --own` before its database, as the drop-ins do, has no gap: that call freezes it.

## Tests
`a_cgroup_cannot_escape_its_freeze_by_being_made_again` and the three after it in `parvol/tests/mount/cgroups.rs`. The first of those is the expected failure.
