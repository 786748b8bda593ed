# 125. A suspect is not cleared beside a full follower that lacks undecided writes

**This bug is open.** It breaks C7 and C11.

## How it showed
Seed 431507029232 of the simulator, at 1d5d7ec. All three voters are up, and the chunk answers nothing for the 60 s that the simulator waits.
The leader and one follower store the whole log, but that follower is a suspect. The other follower is full and incomplete. It lacks the last
16 entries, which hold 808 KiB, and its node has 608 KiB to spare. The simulator saw no wrong answer.

## Cause
That state is in the trace. The rest is from the protocol's rules, and no experiment has confirmed it. The leader needs one follower to seal its term.
The full one has no room for the undecided writes, as in [bug 88](88-headroom-used-up.md). The suspect does not count until it is cleared,
and it is cleared only when every other voter has joined the term.

## Fix
Not fixed. Room on the full node should end the stall. That was not tried on this seed.

## Test
`known_issue_a_suspect_is_not_cleared_beside_a_full_follower_that_lacks_undecided_writes` in `sim/tests/seeds.rs` replays the seed.
