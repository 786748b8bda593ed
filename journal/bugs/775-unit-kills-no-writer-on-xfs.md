# 775. On XFS the unit ended no writer of a killed mount

## How it showed
An independent test of the mount found it. `fuser` said `Cannot stat`, and MariaDB went on answering.

## Cause
`fuser` must `stat` the mount point, which an XFS that has shut down refuses.

## Fix
The unit runs `parvol mount-evict`, which is the mount's own search.

## Test
`the_unit_kills_the_writers_of_a_killed_mount_whose_xfs_has_shut_down` in `parvol/tests/mount/loss.rs` runs the unit's line.

## Cost
None.
