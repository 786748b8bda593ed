# 2700. A staging clone writes into the live database's log

## How it showed
An independent test of the manual had the log on a second volume. Both volumes were cloned and started on the live host, and staging deleted its rows. After a failover the live database had 0 of its 40 payments, and no error.

## Cause
`pg_wal` is an absolute link, and a clone has the same bytes. The manual listed what to change in a clone, and left the link out. The same held for tablespaces, for a restored volume, for files copied from a mounted snapshot, and for the directories in MariaDB's settings. The test started its clone on one volume, by steps of its own.

## Fix
Every copy is started by one section, "Start a copy". Its first block corrects the link and turns off archiving and subscriptions. Its second refuses a copy that has not been prepared, or that has any link leading out.
`postmaster.pid` is removed only if it names another directory, since a second paste would otherwise remove that of the running copy. A relative link was no cure: from the clone it leads to the live volume too. The advice for MariaDB is prose, and untested.

## Test
`recipes::the_recipes_for_backups_work_with_the_log_on_a_second_volume` starts the clone beside the live database, deletes its rows, and crashes the live one.
