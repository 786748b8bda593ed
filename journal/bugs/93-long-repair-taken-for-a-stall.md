# 93. The simulator took a long repair for a stall

## How it showed
Seed 228920001426 waited in vain for "the manager's last word to arrive". The cluster was serving, and was rebuilding the replicas of a node with a wrong
MTU, about two a second. The fault was the test's, not parvol's.

## Cause
Before it stops the manager, the simulator allowed 60 s for a moment at which no node has orders outstanding. There need be none until the repair ends,
which takes longer with 200 chunks and one copy at a time.

## Fix
That step of the set-up now has the same time as every other wait for a repair: 60 s, and 1 s for each chunk. Requests still have 60 s.

## Test
`the_simulator_does_not_take_a_long_repair_for_a_stall` in `sim/tests/scenarios/` repairs 800 chunks, one copy at a time, until a run has had orders outstanding
for over a minute. About every other seed does. Without the fix, that run waits in vain for "the manager's last word to arrive".
