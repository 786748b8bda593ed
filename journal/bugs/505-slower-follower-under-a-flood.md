# 505. A slower follower is in sync only for moments under a flood

No answer was wrong, and none waited for it.

## How it showed
The simulator's greedy neighbour keeps 512 writes of 8 KiB in flight, on disks of 8 or 10 MiB/s. In seeds 2000000000514 and 2000700000573 its own chunk had two current copies whenever the simulator looked (C13).
The first of them is in `chunks_serve_beside_a_greedy_neighbour`. It passed once the store wrote [in a log's pauses](../writing-in-pauses.md), which only moved its timing.
At 1225a59, five of 4,500 new seeds ended this way. All keep 32 entries or fewer, and in one, 2000800002072, the writes are of 1 MiB.

## Cause
The leader slowed the chunk's writes until the follower had caught up, and then forgot it. The follower was still slower than the flood, so it fell out of the log again.
A short log only made the cycle quick enough for the simulator to see. With a longer one the follower was still out of sync for three quarters of the time.

## Fix
Flow control (`node/src/resync/flow_control.rs`). A follower that has shown itself slower than the writes may have a quarter of the log unstored, and further writes wait for it.
The throttle's rules end that within a second if it fails, or does less than an eighth of the flood's rate (C7). A database's log never waits for it.
The leader also keeps whatever it has sent to such a follower, since a short log can hold less than must be in flight to keep a disk busy.

On virtual disks of 20 MiB/s with a log of 16 MiB, under 32 writes of 64 KiB at a time and a database's log, over 90 s:

| The follower's disk, MiB/s | In sync, before | After | MiB/s written, before | After | The log's longest wait in ms, before | After |
|---|---|---|---|---|---|---|
| 16 | 24% | 100% | 11.0 | 15.6 | 620 | 53 |
| 10 | 16% | 100% | 9.4 | 9.7 | 727 | 49 |
| 4 | 24% | 100% | 8.3 | **3.8** | 520 | 65 |

So it costs throughput beside a follower that does under half of the flood. Of the first 120 seeds from 2000900000000 with a greedy neighbour, 7 failed before and none after.

A follower that cannot keep up with fewer than 32 urgent writes at a time still falls out of the log, since those may be a database's commits.

## What was rejected
- **Keeping what has been sent for every follower.** It was built. An entry behind a broken link then stayed until the link was given up, and `a_write_on_its_way_to_a_follower_keeps_its_room_after_the_leader_has_released_it` failed.
- **Telling a flood of urgent writes by those that wait right now.** A gateway that has been refused keeps them to itself for a while, and seed 2000900005378 failed.
- **Lifting the throttle gradually.** The flood would pass the follower's rate a little later.
- **Flow control from the first write.** Each hung follower would then pause a flood for up to a second, and a burst that the log can absorb would be slowed.
- **Flow control only down to half of the flood's rate.** A follower between an eighth and a half would be neither kept in sync nor replaced.

## Test
`node/tests/scenarios/slower_followers.rs`, and `a_slower_follower_stays_in_sync_under_a_flood` in `sim/tests/seeds.rs`, which was the expected failure.
