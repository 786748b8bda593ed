# 1032. A voter that was too slow to catch up was replaced only after nine copies

## How it showed
Seed 2300000007455 of the simulator, on 0.2.0. Two volumes saturated slow disks, and one node was killed. A chunk still had two current copies after 76 s.

## Cause
Its new replica shared a disk with the other volume, took 1 MiB/s, and fell out of the log just after its promotion. Writes are not slowed for a disk that slow (C13), so the throttle was suspended again and again.
The leader had thus known for 40 s that this follower would not catch up. But it called one stuck only after eight passes in a row that did not shrink, and each took 8 s.

## Fix
Three such passes are enough once the throttle has been suspended three times. A learner that the chunk cannot do without still gets eight.

## Test
`a_voter_that_is_too_slow_for_the_throttle_is_replaced_within_a_few_passes` in `sim/tests/scenarios/partial_faults.rs`. It took nine passes before the fix.

## Cost
A disk that is slow for a while is reported sooner. It is still replaced only after `repair_wait`.
