# 295. A voter that had been removed could answer for a clone

## How it showed
It was found by reading, during the fix of [262](262-restarted-voter-missed-a-move.md), and spelt out in the model. B misses a move from C to D. Its clone meets only C, which has yet to be deleted.
The owner vouches, and the vouch is late. A, D and the original elect, and A and the original take a write. The clone and D then elect with the vouch, and the next owner reads old data.

## Cause
A clone may be named once another voter has stored its trust id, since that voter then refuses the original. The clone went by its own log, in which C was still a voter.
A clone of a learner needed no voter at all, although its original might have been promoted since.

## Fix
That of 262. A voter that may be leaving is not enough, and the rule covers learners too.

## Test
`a_removed_voter_does_not_keep_the_original_out` in `model/tests/scenarios/clones.rs`, which read old data before the fix.
