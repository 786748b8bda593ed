# 201. A learner with the longest log kept a vouch from working

## How it showed
In 1 of 48 rounds of the loop that confirmed the fix of [200](200-vouch-between-two-moves.md). A live voter is being replaced, the leader dies, and another voter restarts.
The chunk waits for ever, although its owner and a manager are up.

## Cause
That vouch needs the learner's answer ([137](137-no-vouch-during-a-move.md)). The learner answered like a voter, so only to a candidate whose log was as long as its own.
If the dead leader's last entry had reached only the learner, it refused both voters, and could not stand itself.

## Fix
A learner that a vouch names answers whatever the logs are. Its answer only shows that it has entered the term, and it could as well have been restored to a shorter log.
The candidate says whether it counts the receiver as a voter, and a vote that would count is still refused.

## Test
`two_serve_although_the_learner_has_a_longer_log` in `model/tests/scenarios/restores.rs`.
