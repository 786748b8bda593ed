# 174. Regular reads kept followers from applying the last writes

## How it showed
`volume verify` on an attached, idle volume waited for 30 s and then said that a replica lagged. Five tests on real clusters failed that way once the gateway
checked a chunk every 400 ms (bug 169). Both followers held every entry, and had not applied the last few. No answer was wrong.

## Cause
A leader that has no further entry to send tells its followers what is committed after 500 ms. Each read replaces that timer by the one for its ReadIndex round, and the
500 ms then began again. So any client that read a few times a second put the message off for ever, and the leader's checkpoint with it. 0.1.0 has the same timer.

All five tests have small nodes, so a lack of room was the first guess. It was wrong: the scenario below has room.

## Fix
The timer names the log's last slot, and resumes where it was while that slot and the term are the same.

## Test
`regular_reads_do_not_keep_followers_from_applying_the_last_writes` in `node/tests/scenarios/idle_checkpoint.rs`, which failed before the fix.
