# 1986. A voter could elect with the original of a learner's copied disk

Fixed from level 3 on. It was found by reading, with [bug 1984](1984-newcomer-elects-with-a-superseded-original.md).

## Cause
A learner is readmitted without the voter that is to leave, which may be lost. If the target then keeps that voter, it is in a group of three with a disk whose copy it has never met, and elects with the original.
The model did not show that, since its clone of a learner called every voter. It now does without one that is leaving, as a node's does.

## Fix
A leader promotes a learner only once both voters that stay refuse the old copies of its disk, and a majority knows of no later one. It tells them of the old ones, as it tells the learner of theirs.

| Option | Outcome |
|---|---|
| The learner waits for the voters that its target keeps | The first fix, which stays. It misses a later target. |
| The leader tells the voter of the old copies | Not enough. That voter may lead next, and promote the *original* while the readmitted copy runs on. |
| **A majority must also know of no later copy, and say so after the leader's election** | A majority has stored a copy before it is readmitted ([2140](2140-readmitted-on-an-early-round.md)), so one of them objects. |
| A learner's readmission ends with its term | A leader's failure just after a move would need a vouch. Judged on paper. |
| The learner gets a new identity when the target changes | It repeats the copy just when a second disk has failed. Judged on paper. |

A voter takes the leader's word only about a learner that a manager wants, so a hostile leader cannot shut other nodes out.

## Cost
A promotion takes a ping more, and waits while a voter that stays is down, unless the learner's node has never restarted. The leaving voter keeps its copy meanwhile.

## Tests
Two in the model's `clones.rs` and one in the node's, each of which gives a stale read with the fault `PromoteUnknownCopy`.
