# 2661. A mount that had no cgroup left still passed for leased

## How it showed
In an independent test of the database's host. After `parvol cgroup add` and `parvol cgroup remove`, PostgreSQL was started on the mount, and the host was cut off. A standby took over, and both answered.

## Cause
The owner changed from plain to leased, and never back. The mount also released its volume without waiting for its users, as a leased one may.

## Fix
`parvol cgroup remove` refuses the last cgroup. The CSI driver is not affected, since its mounts keep an empty one.

The mount could become plain again instead. The removal would have to wait for a manager and a new gateway, and fail without them, and a host that a standby covered would silently stop being covered.

## Test
`a_mount_keeps_its_last_cgroup` in `parvol/tests/mount/cgroups.rs`.
