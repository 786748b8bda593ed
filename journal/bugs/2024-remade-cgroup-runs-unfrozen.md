# 2024. A cgroup that was made again ran unfrozen for up to 0.1 s

**This bug is open.** Most of it is fixed, and what is left has no test yet.

## How it showed
An independent test cut a host off, took its volume over, and restarted the old service, which removed its cgroup and made it again. In 9 of 10 restarts it read old data.

## Cause
A new cgroup is not frozen, and the mount looked only ten times a second.

## The fix
While the lease has expired, the mount *pins* each cgroup: it makes it if it is missing, gives it the child `parvol-pin`, and mounts that child on itself. The child defeats `rmdir`, and the mount point defeats a service manager that removes children first. A thaw undoes both, and so does the guard.

Stopping the file system's answers instead would need a shutdown, which an outage must not cause. Dropping its cache leaves dirty and mapped pages. A process as a pin would be killed with the service.

## What is left
Linux lets a mount point be removed from a mount namespace in which it is none. So a program that removes children first, and does not see the mount's mounts, still opens the gap of 0.1 s. So does a `cgroup.max.descendants` or `cgroup.max.depth` that leaves no room for the child.
A service that runs `parvol cgroup add --own` before its database, as the drop-ins do, has no gap: that call freezes it.

## Test
`a_cgroup_cannot_escape_its_freeze_by_being_made_again` in `parvol/tests/mount/cgroups.rs`.
