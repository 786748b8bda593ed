# 261. A vouch for all four members of a move was useless if the two that stay were cut apart

## How it showed
In seed 10,001,090, a moving chunk stalled with its owner and the manager up. All four members had restarted, and all reached the owner.

## Cause
A vouch that names four needs both voters that stay ([137](137-no-vouch-during-a-move.md)). This is [155](155-vouch-names-a-hung-disk.md) with a cut for the hung disk, but no replica can tell that it is the one at fault.

## Fix
If nobody has stood 3 s after such a vouch, the owner leaves out one voter that stays, then the other, and then names all four again. Each round takes twice as long.
No rule of the replicas changes: an identity that is left out is like one that was lost, and each change opens a new era ([240](240-repeated-vouch-elects-two-pairs.md)).

Rotating during every stall was rejected. It would force elections on a chunk that has a leader and only lacks room.

## Test
`restarted_voters_serve_during_a_move_although_the_two_that_stay_are_cut_apart` in `sim/tests/scenarios/`, which failed before the fix.
