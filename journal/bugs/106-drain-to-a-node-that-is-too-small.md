# 106. A drain's copy that does not fit kept its node full

## How it showed
Seed 549420008800 of the simulator, at 38e49f3. A drain sent a replica to a node whose file system was far smaller than its capacity. That node filled
up, and no other had room. The unfinished replica stayed, so the node stayed full. The chunk served, but could have no other repair during its move (C13).

## Cause
A move whose new node fills up goes to another node, or back to the old one. It never went back to a node that was being drained.

## Fix
If the rest of the copy does not fit and there is no other place, the chunk goes back to the drained voter. The unfinished replica is destroyed,
and the drain waits for room. A node that is full only for a moment keeps its copy.

The manager judges room by a chunk's data, without the store's overhead. So each time that a drain's copy is called off, the nodes that it filled need room for
an eighth of the chunk more before they are tried again. The manager forgets this when it restarts, or the node does.

A copy may go up to 128 MiB past the point at which its node is full, so one that lacks less than that is left to end. If it cannot, it stays until
there is room, and is called off as soon as another replica of its chunk is lost.

## Test
`a_drain_whose_only_target_turns_out_too_small_frees_that_node_and_holds_up_no_repair` and
`a_drain_does_not_begin_again_when_its_only_target_is_full_for_a_moment` in `manager/tests/space.rs`.

## What did not work
The first fix had neither of the last two rules, as an independent review found. A chunk that fitted by its data alone was copied and called off without end,
and a copy that lacked very little room still held up the rebuild of a replaced disk. `a_drain_does_not_repeat_a_copy_that_did_not_fit_until_there_is_more_room`
and `a_drains_copy_that_lacks_very_little_room_holds_up_no_repair` failed with it.
