# 270. A chunk waits if each branch of a fork has a command of its own

## How it showed
In the model, and in about 1 in 200 of the simulator's unnoticed restores, which fail there. A leader takes write P with B, is resumed from a snapshot, and takes Q with C.
Both were in flight at once, so both may have been answered. The replicas find the fork, and neither side gives way. No answer is wrong.

Takeovers and elections wait while both sides answer. If P was never answered, the owner repeats it and the fork is repaired. Otherwise the owner waits too.
So does [the replacement](640-rival-branch-replaced-as-stuck.md) of the forked follower.

## Cause
A branch is given up only as a whole, and only for one that has all its commands. Since [382](382-branch-given-up-too-soon.md) their fingerprints must match too.
So a chunk also waits if the better branch has released an entry that the other lacks, although it has every command.

## Fix
One replica adopts the commands that it lacks, applies them all in the order of their numbers, and resyncs the others. [ending-a-fork.md](../ending-a-fork.md) has the other option, what failed, and the cost.
[1100](1100-fork-of-released-entries.md) is what remains.

## Test
`one_branch_adopts_the_command_of_the_other` in `model/tests/scenarios/roll_calls.rs`, which stalls with `AdoptNothing` planted. The simulator no longer excuses the stall.
