# 270. A chunk waits if each branch of a fork has a command of its own

**This bug is open.**

## How it showed
In the model, and in about 1 in 200 of the simulator's unnoticed restores, which fail there. A leader takes write P with B, is resumed from a snapshot, and takes Q with C.
Both were in flight at once, so both may have been answered. The replicas find the fork, and neither side gives way. No answer is wrong.

Takeovers and elections wait while both sides answer. If P was never answered, the owner repeats it and the fork is repaired. Otherwise the owner waits too.
So does [the replacement](640-rival-branch-replaced-as-stuck.md) of the forked follower.

## Cause
A branch is given up only as a whole, and only for one that has all its commands. Since [382](382-branch-given-up-too-soon.md) their fingerprints must match too.
So a chunk also waits if the better branch has released an entry that the other lacks, although it has every command.

## What would fix it
The leader could fetch the other branch's commands and admit them again, as if the owner had repeated them. An entry does not name its predecessors, so that is safe only up to the first hole.

## What to do
Stop the node whose replica differs from the other two, attach again, and start it. That gives up the writes which only it held.

## Test
`known_issue_a_chunk_waits_if_each_branch_has_a_command_of_its_own` in `model/tests/scenarios/roll_calls.rs`.
