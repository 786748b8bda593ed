# 704. A replica whose log has forked is erased although only one other holds its data

## How it showed
A first form of the model's check of [bug 700](700-sound-replica-erased.md) found it. A leader is resumed from an image of its memory, a follower does not notice, and the log forks.
The replica whose branch has all commands supersedes the other, or both others. They erase themselves, and acknowledged writes are on one disk until a resync ends.
Nothing is lost unless that disk fails too, which is a second loss beside the restore.

## Cause
`Supersede` asks only that its sender holds all the receiver's commands. The guard of a reset does not fit: the sender need not lead, and elections wait until the fork is gone,
so waiting for a second holder would never end. A mend needs a prefix that both share and a leader to send it.

## Fix
`Supersede` is neither sent nor obeyed. The replica that has all commands [overtakes](../ending-a-fork.md) the others, which get an ordinary resync. [1103](1103-snapshot-in-another-slot.md) is what remains.

## Cost
If that replica still runs 0.2.0, the chunk waits until its node is upgraded.

## Test
`no_replica_gives_its_data_up_for_a_branch_that_only_one_other_has` in `model/tests/scenarios/roll_calls.rs`, which was the expected failure. The model no longer excuses the erasure.
