# 2660. Old metadata thawed a database that had been taken over

## How it showed
In an independent test of the database's host, after a review of the design had suspected it. A host was cut off and frozen, and a standby took over and committed. The manager's file was restored from before that, and the old host reached the manager before the nodes or the new owner did. Its PostgreSQL was thawed, and gave the old row for all 10 s of the watch.

## Cause
A manager's reply renewed the lease if it named the gateway's epoch. Only the nodes can show a manager that its metadata is old.

## Fix
Only a chunk's answer renews a lease. A takeover fences every chunk before its wait begins, so that is sound whatever the metadata says.

| Option | |
|---|---|
| The manager confirms nothing while it warms up | That ends after a time, whether or not a node has reported |
| It confirms once a majority of one chunk has reported | That is the chunk's own answer, later and by another road. It needs a new field, and old managers would go on renewing |
| **Take the manager's renewal out** | Chosen. It is in the gateway, so a reload gives it to a running mount, at any level |

## Cost
While no chunk of a volume has a majority in reach, its database is frozen after 5 s. Before, it went on answering what it had in its cache if a manager could be reached, and hung at its first read or commit.

## Test
`a_manager_alone_renews_no_lease` in `parvol/tests/mount/lease.rs`. It replaces the third case of the test before it, which demanded the opposite.
