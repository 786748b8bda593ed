# 520. A learner was destroyed before its group had dropped it

## How it showed
By reading what [420](420-move-undone-on-a-dead-leaders-report.md) had left, and then in a scenario. No run lost data.

## Cause
When a chunk's only place is the disk of an earlier learner, the manager retires that learner and starts afresh there. It did so on any report in which the learner had no vote.
A leader that has not yet had the later target goes on with the earlier one: it promotes the learner and removes the old voter. No node needs to die for that, so 420's guard did not apply.
The manager then destroyed a voter, and a write that only it and the leader held was left on one disk.

## Fix
A member is retired only on a report of committed members that have the record's generation and do not include it. A leader ignores targets older than its members,
and no later target names a retired member. So that fact never stops being true, and the age of the report no longer matters.
The only other way for a replica to be destroyed, the end of a move, already rested on the same fact.

## Test
`a_learner_is_not_destroyed_until_its_group_has_committed_a_target_without_it` in `manager/tests/repair/interrupted_moves.rs`. Without the fix, the learner's node is told to destroy it.
