# 1030. No election ended once a restored leader had logged one write twice

## How it showed
Seeds 3300000002813, 3300000009109 and 2300000002417 of the simulator, on 0.2.0. A leader was resumed from a snapshot of its memory, and one follower did not notice. With all three replicas up, the chunk never had a leader again.

## Cause
The leader took the same requests from its sockets again, in another order. Its followers held different slots, so no comparison found a fork. The merge then met one command in two slots, and waited for ever, since applying it again could undo a later write.
In these three runs nothing overlapped the command after its first slot.

## Fix
A merge keeps such a repeat. Both entries must be the very same write, trim or cancellation, and no third entry may overlap them from the earlier one on. They can then be applied in either order.
Any other repeat still makes the election wait, which is part of [bug 270](270-fork-with-commands-on-both-sides.md).

## What was rejected
Skipping the repeat. A follower may have applied it past a hole, and entries that wait for it may have been answered.

## Test
`an_election_keeps_a_repeat_that_changes_nothing` in `model/tests/scenarios/branches.rs`, which failed before the fix, and `but_not_one_that_a_later_entry_overwrites`.

## Cost
A merge goes through the log twice more for each repeat.
