# 381. After a restart, a resync skipped the slots of a fork

## How it showed
By reading, and then in the model. B applies Q from slot 1 of A's first life, releases the entry for lack of room, and restarts. The second life has P there and Q after it, and releases both.
B's resync began after slot 1, so B lacked P for good (C5).

## Cause
The last slot that every voter had acknowledged was only in memory. After a restart the released prefix stood in for it.

## Fix
The saved state has that slot whenever it is before the released prefix.

The scenario passed at first, because the model's resync began where the *leader* thought the follower stood. It now begins where the follower says, as a node's does.

## Test
`a_resync_mends_a_fork_that_the_follower_released_before_a_restart` in `model/tests/scenarios/forks.rs`, with a planted fault.
