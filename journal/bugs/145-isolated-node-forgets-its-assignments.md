# 145. An isolated node did not store its new assignments

## How it showed
A voter that had missed a move started alone, was told of the new member, and restarted with no manager. It then ignored that member, and the chunk stalled.

## Cause
A replica saves its assignment when it is next advanced, and an isolated node advances none.

## Fix
A stopped replica rewrites the assignment in its stored state.

## Test
`a_voter_that_was_told_of_a_move_elects_the_newcomer_after_a_restart_with_no_manager` in `node/tests/scenarios/missed_moves.rs`.
