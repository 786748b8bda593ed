# 744. A second `backup create` deleted the backup that the first had finished

## How it showed
Found by an independent test of backups, on 0.2.0. The base was deleted during an increment, and the command was started again just as the first ended. The confirmed backup was gone.

## Cause
The second command deleted an unfinished backup whose base was deleted, by a listing that was out of date.

## Fix
`create` deletes an unfinished backup only when a complete one of that name has been checked. Otherwise it starts a twin.
Deleting only what the process itself started would not do, since another process may have resumed and finished that.

## Tests
`a_second_command_never_deletes_the_backup_that_the_first_has_confirmed` in `backup/tests/backup/interleavings.rs`.

## Cost
The abandoned backup holds its space until its twin is complete. If two clusters start one name at the same instant, both may fail until it is deleted.
