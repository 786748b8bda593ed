# 93. The simulator takes a long repair for a stall

**This bug is open.** It is in the simulator only.

## How it showed
Seed 228920001426 waited in vain for "the manager's last word to arrive". The cluster was serving, and was rebuilding the replicas of a node with a wrong
MTU, about two a second.

## Cause
Before it stops the manager, the simulator allows 60 s for a moment at which no node has orders outstanding. There need be none until the repair ends,
which takes longer with 200 chunks and one copy at a time.

## Fix
Not fixed, since the change lengthens a test's limit and has not been reviewed. The seed passes if `outlast` in `sim/src/storm.rs` waits with `demand_after_moves`.

## Test
There is none but the seed, which replays only while the simulator's histories stay the same.
