# 2642. A command that was started in its mount point ran on the host's disk

## How it showed
An independent test of the database's host, on 0.4.0, started a mount in its own mount point, as `WorkingDirectory=` or an image's `WORKDIR` does. Redis synced 100 writes to the covered directory, and had none after a takeover.

## Cause
A working directory is a reference and not a path, so the command inherited the directory beneath the mount.

## Fix
The command's first process enters the directory again by its path, once it holds the volumes. It does so always, since a bind mount can give a mount point another name. A mount that could not do so refuses the command before it attaches. A directory that has been removed can take no file, and is left as it is.

## Test
`a_command_that_is_started_in_a_mount_point_runs_on_the_volume` in `parvol/tests/mount/nesting.rs`.
