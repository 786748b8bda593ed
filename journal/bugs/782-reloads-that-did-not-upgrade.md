# 782. Two kinds of mount could not be upgraded by a reload

## How it showed
An independent test of the mount found it. A snapshot that was mounted with a read-only credential refused the reload. A mount that was found through a link in `PATH` ran the old program again.

## Cause
The new gateway asked for the volume's identity, which a reader may not. The kernel's name for the program has the link resolved.

## Fix
It asks for the snapshot. The mount looks itself up in `PATH`.

## Test
`a_snapshot_that_is_mounted_with_a_read_only_credential_can_be_reloaded` and `a_reload_follows_the_link_by_which_the_mount_was_found_in_the_path` in `parvol/tests/mount/restart.rs`. Both failed before the fix.

## Cost
None.
