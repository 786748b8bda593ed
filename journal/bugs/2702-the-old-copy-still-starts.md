# 2702. The copy from before the move still starts

## How it showed
An independent test of the manual found it. `pg_lsclusters` said "down" on a standby, so the test ran `pg_ctlcluster 15 main start`. Clients that listed both hosts reached the old copy, and their commits never reached the volume.

## Cause
Masking the unit stops only systemd. The old directory stayed in place, and `data_directory` named it.

## Fix
Each host renames the directory, so Debian's tools refuse the cluster, `pg_upgradecluster` too. Pointing `data_directory` at the volume lost: on the owner those tools would then act on the live directory, whose pid file is of another PID namespace and looks stale.

## Test
`recipes::the_recipes_for_a_first_postgresql_work_as_written` tries to start the cluster from Debian's settings, before and after the move.
