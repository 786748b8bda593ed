# 291. `node trust` took minutes to help if it covered both voters at once

## How it showed
In seed 20,005,004, one voter's disk hung and the other two had restarted. The operator trusted both. One chunk elected a leader 45 s later, and another not within 100 s.

## Cause
The candidate's wait for the hung voter had doubled to minutes. A voter that becomes trusted says so, which cuts that wait short. But the candidate was saving its own trust,
and no election's timer runs during a save. So there was nothing to cut, and afterwards the whole wait began again. A peer's return was lost in the same way.

## Fix
The timer keeps such news until it runs again, and keeps the shortened wait for the whole candidacy.

## Test
`an_election_beside_a_hung_voter_ends_once_both_others_are_trusted_at_once` in `node/tests/scenarios/slow_disks.rs`, which failed before the fix.
