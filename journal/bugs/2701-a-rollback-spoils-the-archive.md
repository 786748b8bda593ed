# 2701. A rollback spoils the archive of the log

## How it showed
An independent test of the manual found it. After a migration had been undone, archiving failed for good. A recovery to the archive's end replayed the migration, and had 0 of 30 payments.

## Cause
The manual said only to start the database again. A crash recovery stays in its timeline, so PostgreSQL wrote other segments under names that the archive had. Replicas and MariaDB's binary log have the same trouble.

## Fix
The steps are numbered, and one ends the recovery in a new timeline, with `recovery.signal` and a single-user server. Simpler forms lost:

| Form | What went wrong |
|---|---|
| `restore_command = false` | By reasoning: a second rollback to the same snapshot cannot see timeline 2 in the archive, and uses it again. So the command fetches history files, and the target timeline is `current` |
| Settings in `postgresql.auto.conf` | By reasoning: they would pass into every later backup, and end its recovery early. So they are on the command line |
| The server's own `archive_mode = on` | The test showed it: at the end of an archive recovery, PostgreSQL recycles segments that are still to be archived. A second paste left a gap, and a recovery had 20 of 30 payments. `always` keeps them |
| `test ! -f ... && cp` as the `archive_command` | By reasoning: a segment that was waiting at the snapshot is archived again, and fails for good. The manual's command accepts an identical file |

Replicas, subscribers and the binary log have a step in prose, which is untested.

## Test
`recipes::the_recipes_for_snapshots_*` undo a migration twice, allow no failure to archive, and recover from an earlier clone to the archive's end.
