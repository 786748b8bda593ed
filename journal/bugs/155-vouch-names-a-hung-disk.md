# 155. A vouch that named a hung disk held up a moving chunk

## How it showed
In one seed of 1,000 a chunk stalled with its owner and the manager up. It was being moved, one voter that stays had a hung disk, and the other had restarted.

## Cause
A replica needs no disk to identify itself, so the vouch named all four. The leaving voter counts only if the vouch names no fourth, so the election waited for the hung one.

## Fix
A member of a move does not identify itself once a disk operation has taken 3 s more than twice the usual time. The owner then vouches for the other three.
The first fix looked only at saves, and a later seed met the same stall with reads that hang.

## Test
`two_restarted_voters_serve_beside_a_hung_disk_during_a_move` in `sim/tests/scenarios/`, which failed before the fix.
