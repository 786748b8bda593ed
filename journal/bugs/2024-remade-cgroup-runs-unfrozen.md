# 2024. A cgroup that was made again ran unfrozen for up to 0.1 s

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

## The second fix: a process that cannot be moved
Those pins left a program that moves every process out, and that sees none of the mount's mounts. This page said that the removal cannot be refused, since root can move any process. That was wrong.
Linux silently skips a task that has begun to tear itself down, and counts it as a member until it has closed its files. A stop by ptrace comes just before that point.

So the mount also keeps an *anchor* ready: a shell that has a file of a private FUSE connection open. When the lease expires it is moved in and killed, and the mount leaves that file's `FLUSH` unanswered until the thaw.
On Linux 7.3 a write of its id to another `cgroup.procs` succeeds and moves nothing, `cgroup.kill` does nothing, and `rmdir` gives `EBUSY`. No other kernel was tried, so the earlier pins stay.

It waits uninterruptibly, since the freeze leaves a signal pending. That adds 1 to the load average for each cgroup in an outage. Linux would report it as hung after two minutes, so another replaces it every 20 s.

| Option | |
|---|---|
| inotify, or `poll` on `cgroup.events` | Not built. Both tell of the removal afterwards, so they shorten the race and cannot end it |
| Freezing an ancestor | The mount owns none of a service's. The same program could remake that too |
| Holding the exit on a pipe's lock, which a blocked `splice` keeps | Not built. It needs no FUSE, but rests on a lock that Linux does not document, and stopping the holder frees it |

## The third fix: no lease without an anchor
That left a mount that cannot use `/dev/fuse`, and an anchor that is late or missing. Now such a mount refuses the cgroup, and the deadline is cleared only once an anchor's close is seen to wait.

The cost is that a cgroup other than a command's needs FUSE, and that an outage ends the mount if its anchor gets no processor for 1.5 s. The anchor and its server run at nice -20, as the freezing thread does, which has the same deadline.

Deleting the pins was considered. A mount would then freeze only a child that it has made, which needs none. But a kubelet starts a pod's containers after the volume is published, and no hook puts them in such a child, so the lease has to cover a path.

The same program, run while the database is still there, moves that out and so thaws it. It is then a cache outside the mount's cgroups, which C6 excepts. systemd and container runtimes kill a cgroup's processes, and do not move them.
Both processes also end with the mount, so only the mount point guards the moment between a mount's death and its file system's shutdown.

A service that runs `parvol cgroup add --own` before its database, as the drop-ins do, has no gap: that call freezes it.

## Tests
`a_cgroup_cannot_escape_its_freeze_by_being_made_again` and the two after it in `parvol/tests/mount/cgroups.rs`, and `a_cgroup_that_cannot_be_pinned_ends_the_mount_in_an_outage`.
