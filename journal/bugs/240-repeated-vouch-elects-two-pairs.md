# 240. A vouch for four replicas, repeated for three, let two pairs elect

## How it showed
An independent review read it in the fix of [137](137-no-vouch-during-a-move.md), and spelt it out in the model. A and B finish a move from C to D, and B is restored to before that.
The owner vouches for all four, then loses sight of A and vouches for B, C and D. B and C elect, and take a write. A and D elect with the first vouch, and the next owner reads old data from them.

## Cause
A leaving voter may count if the vouch names no fourth replica, since only named replicas count in an era. But an owner repeats its term for any subset of the replicas that it has named.
So the second vouch named three, in an era in which four counted. The model's searches and walks had not met that.

## Fix
A vouch for fewer than four starts a new era if the last one named four (`Receipts::vouch`). The other pair then stays below the floor.

## Test
`nor_does_a_vouch_for_four_that_is_repeated_for_three` in `model/tests/scenarios/restores.rs` reads old data without the fix.
