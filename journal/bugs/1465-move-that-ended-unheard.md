# 1465. Plain trust could revive the old members of a move that had ended unheard

## How it showed
The [review of the proofs](../review-of-proofs.md) found it in what [bug 1123](1123-trusted-disk-forgot-a-move.md) had left. A move from C to D ends, and A and D are cut off before a manager hears that. B is restored and trusted, and serves with C beside them.

## Cause
The manager had stored that the move had begun, and did not ask whether it might have ended.

## Fix
Plain trust is refused for an old member that reaches another, while a newcomer and a further member are out of its reach (`may_have_forgotten_move`). Nothing new is stored.

## Cost
If both are dead, the operator must add `--accept-loss`, and has to know that they are.

## Test
`plain_trust_does_not_cover_the_old_members_of_a_move_that_may_have_ended` in `manager/tests/repair/older_disks.rs`.
