# 103. Two replicas that were behind on full nodes never moved

## How it showed
Seed 281312004096 of the simulator, at 1f5ef15, which had been put down to [bug 76](76-two-full-followers.md). The leader served, with a full follower
standing in, and the other follower was full and behind too. Writes and a drain of the leader's node waited for ever, although other nodes had room.
This broke C11 and C13.

## Cause
Balancing moved a replica off a full node only if both of the others were in sync, so each of the two waited for the other. A drain keeps
a healthy replica while another is behind, so it waited for both.

## Fix
A replica that is behind on a full node does not wait for another such replica (`manager/src/cluster/balance/bytes.rs`). Its move takes no current copy away.
The group still removes it only once the newcomer holds everything that is applied.

## Test
`two_replicas_that_are_behind_on_full_nodes_move_to_nodes_with_room` in `sim/tests/scenarios/`. Without the fix it waits in vain for
"a second replica with room".
