# 2620. A standby ran a renamed volume with the live log

## How it showed
Two independent tests found it, one of the database's host and one against outside rules. Two hosts stood by for `db` with `wal`. The first was stopped, a clone was renamed to `db`, and the first host started again and committed.
When it was cut off, the second ran PostgreSQL on `db-old` with the live `wal`, answered 100 rows of 200, and overwrote that log. Beforehand `status` had advised `volume move db-old`.

## Cause
A standby kept the ids that its names had at its start, and mounted whatever name such an id had by then. One volume that is gone and one that is free are enough for a takeover.

## Fix
A volume whose name is not the one on the standby's command line counts as another's, so the standby takes none of its volumes. It reports that as its obstacle. The manager then neither lists it as waiting nor moves anything to it, and `status` warns.
A manager of 0.4.0 refuses such a report, and so warns that the standby has vanished. With such a manager, undoing the rename does not bring the standby back before its restart.

| What lost | Why |
|---|---|
| Refuse a rename beside a standby | A manager knows only the standbys that reach it |
| Exit | The service manager starts it again, and a standby that starts takes free volumes, perhaps in the middle of a swap |
| Follow the name | The next volume of that name may have another key, need another credential, or be another database's |
| Withhold the advice | A standby that has taken its first volume needs the advice to go on, and would hang with that volume |

## Test
`a_standby_takes_nothing_while_one_of_its_volumes_has_another_name` in `parvol/tests/mount/standby.rs`.
