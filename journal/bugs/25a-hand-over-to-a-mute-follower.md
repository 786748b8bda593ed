# 25a. A leader hands over again and again to a follower that cannot answer

## How it showed
During a drain, writes waited for minutes if one follower could be called but could not call out.

## Cause
A leader that had to go always chose the first voter that was in sync, and began the same transfer again as soon as it had
timed out. It admitted nothing meanwhile, so the mute follower never fell behind.

## Fix
After a failed transfer the leader admits entries for about 0.75 s, counts the successor as unheard until it acknowledges
something, and tries the other voters first (`consensus/src/group/transfer.rs`). Leaders that are removed, full or incomplete
all choose in this one place. Since writes now come between attempts, the time that a successor gets to catch up doubles,
so that a needed transfer also ends on busy disks.

## Test
`a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer` in `sim/tests/scenarios/`. Without the fix: "a write waited".
`a_leader_that_is_drained_hands_over_although_slow_writes_never_stop` fails without the doubling.
