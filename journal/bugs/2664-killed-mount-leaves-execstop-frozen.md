# 2664. A killed mount could leave its database stopping for an hour

## How it showed
`postgresql_runs_only_while_its_volume_is_mounted` failed in two of five runs of CI, and seemed to say that the guest had fallen silent. A loop of its step that kills the mount showed the service in `deactivating`, with one frozen process in its cgroup.
It hung once in 63 rounds, and in 3 of 8 when the guard was held back until systemd began the stop.

## Cause
The guard froze the cgroup, killed it once, and thawed it only when it was empty. systemd forked `ExecStop=` into it meanwhile, which froze and so never ended. systemd's own thaw at the start of a stop usually came later, and hid that.

## Fix
While it waits, the guard kills again whatever is in a cgroup that is still frozen.

## The fix had a bug too
A review found that a guard which still waited would kill a successor's database, if that was frozen at the same path. It could also thaw and unpin the successor's cgroup.
So the guard marks each cgroup with the sticky bit of its `cgroup.kill`, and looks at the mark before each step. A cgroup that is made again has none, and a mount that takes the cgroup on clears it.

| Option | |
|---|---|
| The guard holds a lock, and a successor waits | Any user can lock the directory. The lock on `cgroup.kill` would not tell a guard from a mount in an outage |
| A child cgroup as the mark | systemd removes it when the service ends, and the guard would then leave a pinned cgroup frozen |
| **A bit of the file's mode** | Chosen. The shell tests it without starting a process |

A guard that is itself paused before its first step still kills what is there when it goes on. Until then the old database may be running, so no successor should.

## Tests
`a_process_that_enters_the_cgroup_of_a_killed_mount_does_not_keep_it_frozen` and `the_guard_of_a_killed_mount_spares_the_database_of_its_successor` in `parvol/tests/mount/cgroups.rs`.
