# 505. A slower follower is in sync only for moments under a flood

**This bug is open.** No answer is wrong, and none waits for it.

## How it showed
The simulator's greedy neighbour keeps 512 writes of 8 KiB in flight, on disks of 8 or 10 MiB/s. In seeds 2000000000514 and 2000700000573 its own chunk had two current copies whenever the simulator looked (C13).
The first of them is in `chunks_serve_beside_a_greedy_neighbour`. It passes since the store writes [in a log's pauses](../writing-in-pauses.md), which only moved its timing.
At 1225a59, five of 4,500 new seeds ended this way. All keep 32 entries or fewer, and in one, 2000800002072, the writes are of 1 MiB.

## Probable cause
This is from the first seed's trace, and from reading. The leader slows the chunk's writes until the follower has caught up, and then admits all that wait at once.
The follower falls out of the log again, and the cycle repeats about every 9 s. Some of those resyncs are needless, since the missing entries are already on their way.

The two seeds keep 32 and 2 entries for a follower that lags. A real node keeps 16,384, so there the follower should stay in sync for much longer between resyncs. That was not measured.

## What might fix it
Lift the throttle gradually, and begin no resync for a follower that has been sent all that it lacks. Keeping the throttle on would hold the chunk to its slowest disk, against C7.

## Test
`known_issue_a_slower_follower_is_in_sync_only_for_moments_under_a_flood` in `sim/tests/seeds.rs`.
