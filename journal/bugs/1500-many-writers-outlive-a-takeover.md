# 1500. With many writers, some answered for seconds after a takeover

## How it showed
An independent test ran 600 SQLite workers on a mount that heard of its takeover at once. One gave old data for 6 s after the new host's commit, and with 1,000 workers for 16 s. 0.2.0 has it too.

## Cause
Before each kill, the evictor read the tables of mounts again, which visits every process. The mount gave up on it after 5 s and ended the sentinel, so the lease suspended nobody either.

## Fix
- A file is confirmed by its device's number, and 16 processes are examined at once, at the highest priority that is allowed.
- The evictor reports its progress, and the mount gives up only after 5 s of silence. So the sentinel stays, and suspends whoever is left when the lease ends.

With 1,000 workers and a load of 110 on 32 cores, the last old answer then came 1.4 s after the takeover began, 8 s before the new host's commit.

Ending the lease at a loss was considered. It adds nothing, since the new owner waits for the whole lease anyway.

## Test
`the_last_of_many_writers_is_silent_when_a_takeover_returns` in `parvol/tests/mount/eviction.rs`. No test makes the evictor slow enough to need its reports.
