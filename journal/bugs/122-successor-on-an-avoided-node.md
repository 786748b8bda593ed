# 122. A move that was called off too late did not end while its new voter's node was avoided

## How it showed
Seed 278457015016 of the simulator, at d63d386. A chunk had three voters in sync, but the voter that it had removed stayed on a full node, and kept that node full.
This broke C7 and C13.

## Cause
The manager called a move off because the new member's node was failing. That node had just recovered, and the group finished the move, so it refused the old voter.
The manager then goes back to the new voter, but it did so only if that voter's node was not avoided. Only a member of the target clears its node by catching up, and this one
was no longer in the target. The old voter's node had no room for a new copy, and there was no other node. So the move stayed open until the avoided node's trial, ten minutes later.
Until then the old replica was not destroyed, and the chunk could have no other repair.

## Fix
After a refusal, the manager goes back to a voter that is in sync even if its node is avoided (`make_room` in `manager/src/cluster/repair.rs`). The new target names the voters
that the group already has, so nothing is copied. The leader's next report clears the node and ends the move.

## Test
`a_successor_on_an_avoided_node_is_kept_if_the_voter_was_reinstated_too_late` in `manager/tests/repair/interrupted_moves.rs`. Without the fix, the move does not end.
