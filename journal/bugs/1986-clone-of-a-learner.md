# 1986. A voter could elect with the original of a learner's copied disk

**This bug is open.** It was found by reading, with [bug 1984](1984-newcomer-elects-with-a-superseded-original.md). No test has shown the loss itself.

## Cause
A learner was readmitted although no voter but its leader had stored its trust id. So a copy of its disk could be promoted and acknowledge writes, while the third voter would still elect with the original.
The model did not show that, since its clone of a learner waits for every voter.

## Fix
A learner waits for the voters that its target keeps. So a move whose learner restarts now waits while one of those is down, until that returns or leaves the target.

## What remains
The target changes after the readmission, and keeps the voter that was to leave. That voter may never have met the copy.
Waiting for it at the readmission would stop the repair of a lost disk. The leader could tell it of the old copies before it removes another voter, which has not been tried.

## Test
`a_learner_that_has_restarted_is_promoted_only_once_the_voters_that_stay_have_met_it`.
