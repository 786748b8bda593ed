# 2647. Health was ok while no standby ran the database

## How it showed
In [2644](2644-busy-mount-keeps-the-database-down.md), [2645](2645-standby-on-a-frozen-file-system.md) and [2646](2646-move-to-a-host-that-cannot-start.md), and after a `systemctl stop` of the host that served, independent tests of 0.4.0 found `status --check` passing and no alert that could fire.

## Cause
Health was only about I/O. A standby also went on reporting that it served while it stopped.

## Fix
A standby reports `Starting` whenever it has its volumes and does not serve, which a manager of 0.4.0 understands too. At each report the manager notes whether any host serves. After 30 s without one, the volume and the cluster are degraded, and a metric feeds `ParvolDatabaseDown`.
It is not *unavailable*, which means that I/O is not served. The count goes on through a standby's restart, so a command that keeps failing is seen.

**The cost:** a database that was stopped on purpose counts too, until its standbys are stopped. The manager cannot tell that from a host that was shut down by mistake.

## Test
`a_database_that_no_standby_runs_for_long_is_a_problem` in `manager/tests/owners.rs`, and `monitoring/alerts_test.yml`.
