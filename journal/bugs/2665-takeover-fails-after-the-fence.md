# 2665. A takeover found that it could not pin its cgroup only after it had fenced the owner

## How it showed
In an independent test under systemd, with `SystemCallFilter=~@debug`. `parvol mount --force --cgroup` stopped the owner, and then failed. Nobody served.

## Cause
The pin was first made when the file system was about to be mounted.

## Fix
`Cgroup::check` makes a pin and ends it again. A mount calls that before it attaches, and a standby before it reports.

## Test
`a_mount_that_could_not_pin_a_cgroup_refuses_it_before_the_owner_is_harmed` in `parvol/tests/mount/cgroups.rs`.
