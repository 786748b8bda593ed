# 82. A hand-over to a successor with a busy disk is lost to the old leader

## How it showed
While writes saturated the disks, a leader that the gateway's large packets missed kept its chunks, and writes waited for as long as the fault lasted.
With no fault at all, a leader that was to hand over to the preferred one was elected again every few seconds, and stalled its chunk each time.

## Cause
A successor asks for votes only once it has saved its new term, which takes about 0.4 s on a saturated disk. The leader gave up after 0.2 s and admitted
entries that the successor lacked. Or it learnt of the new term from the answer to another message, found no leader, and stood itself.

## Fix
The successor says at once that it stands. The leader then admits nothing and keeps its term until it is asked for its vote, for at most 3 s and four of its own writes,
and no longer than the successor is up (`node/src/health/transfer.rs`). A mute successor says nothing, and is [passed over](25a-hand-over-to-a-mute-follower.md) as before.
The protocol is unchanged: the node only sends one more `Stale`, drops some, and delays a timeout.

## Test
In `node/tests/scenarios/partial_faults.rs`. Without the fix, a client of `a_leader_that_fails_in_part_is_replaced_while_the_disks_are_saturated` waited for the
whole 12 s, and `a_hand_over_takes_one_election_although_the_disks_are_saturated` saw eight elections instead of two.

## What did not work
A fixed wait of 3 s. Where a write takes 2 s, the hand-overs failed as before, only later.
