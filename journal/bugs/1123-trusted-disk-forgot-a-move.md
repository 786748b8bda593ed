# 1123. A trusted disk that had forgotten a move gave its chunk two leaders

## How it showed
[Bug 282](282-replicas-differ-after-a-mistaken-trust.md) left it as an untested limit, and a scenario reproduced it. C is cut off, and is replaced by D. B's disk is restored to before that, and trusted by mistake.
B and C then served as a majority of the old members, while A and D served as one of the new.

## Cause
A replica heard every member that its log names, although the assignment that comes with the operator's word no longer had C.

## Fix
A replica ignores one that its assignment has retired: one that it does not name, and that is older than one that it does (`is_retired` in `replica/assignment.rs`).
The manager may destroy such a replica at any time, so nothing can depend on it.

Refusing the operator's word for a log that lacks a finished move was rejected. A replica that was merely down has such a log too, and the trust is then right.
The first form also ignored the answer to a roll call, and three scenarios in which a disk is wiped did not end their moves in time.

## What remains
A move whose end no manager has heard of became bug [1465](1465-move-that-ended-unheard.md).

## Test
`a_disk_that_has_forgotten_a_move_is_no_majority_with_the_voter_that_was_removed` in `node/tests/scenarios/mistaken_trust.rs`, which failed without the fix.
