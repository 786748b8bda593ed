# 118. A slow leader gives way to a voter whose paths are down

## How it showed
An independent review of the fix of [bug 99](99-suspect-leader-that-cannot-copy.md). One node's links lost large packets, one had a disk that took 5 s for each
operation, and the third needed a copy. Before that fix, four chunks served within 47 s. After it, the first two nodes took the lead in turns, and a client waited for over 120 s.

## Cause
The slow leader needed more than 8 s to start serving. The watchdog counted every voter that answered pings as able to take over, so the leader resigned and lost its work.

## Fix
A leader whose own disk is behind counts only the voters that its group relies on, unless it is suspect (`node/src/health/watchdog.rs`).
Those include the stalled ones if it has no majority otherwise, so a leader whose own links are at fault still gives way.

## Test
`a_slow_leader_does_not_give_way_to_a_voter_whose_paths_are_down` in `node/tests/scenarios/giving_way.rs`. Without the fix, the leader resigned.
