# 1122. The note of a backup could credit a later snapshot of the same name

## How it showed
A review read it. A snapshot is deleted and its name used again before `backup create` has told the manager that it is done. The volume's last backup then showed the time of a snapshot that was never backed up.

## Cause
The request named the volume's id, and only the snapshot's name.

## Fix
It names the snapshot's id too, and is refused for any other. A manager of 0.2.0 refuses that parameter, and is asked again without it. The client cannot go by the level, since its credential may not read the status.

## Test
`a_late_note_of_a_backup_does_not_credit_the_next_snapshot_of_that_name` in `manager/tests/late_requests`, which failed without the fix.
