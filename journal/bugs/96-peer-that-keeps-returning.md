# 96. A peer that keeps returning lets no election on slow disks end

## How it showed
An independent review paused one node again and again, while a voter that was needed took 5 s for each write. No leader was elected in ten minutes.
Before the fix of [bug 91](91-candidate-backed-by-a-hung-voter.md), that took 24 s.

## Cause
Each return cut the candidate's wait to 3 s, which was less than the slow voter needed.

## Fix
The wait that a return leaves doubles each time, until the group has a leader (`node/src/replica/timer.rs`). Such an election can still take
longer than it did before: up to 240 s instead of 100 s, where every disk took 10 s for each write.

## Test
`a_peer_that_keeps_returning_does_not_keep_a_slow_voter_from_voting` in `node/tests/scenarios/slow_disks.rs`. Without the fix no leader was elected.
