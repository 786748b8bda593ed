# 29. A copy starts again from nothing after each pause

## How it showed
A node that paused for 0.6 s in every 5 never caught up with 1 GiB.

## Cause
Any change of a peer's health fails the pass, since messages may have been lost, and the next pass was planned from scratch.

## Fix
The leader keeps the blocks that were not acknowledged, and adds those that change (`node/src/resync/resume.rs`). The next pass sends
only those, if the follower confirms that it still has the rest. Between passes a follower applies its log and mends damage, and either
can put older data over a block that it was sent. So it lists those ranges, and they are sent again.

A copy still starts again after a change of leader, a restart of the follower, or more than 4,096 such ranges.
One node that keeps pausing causes only one change, since a leader does not hand back during a copy (`a_copy_ends_although_the_preferred_leader_keeps_pausing`).

## Test
In `node/tests/scenarios/interrupted_copies.rs`. Without the fix, `a_copy_keeps_its_progress_through_pauses_and_cuts` fails with "the copy has not ended".
Without the follower's list, `a_resumed_copy_repairs_what_the_follower_overwrote_with_an_old_entry` finds that the replicas differ.
