# 149. Writes stopped being slowed just before a learner could be promoted

## How it showed
Under 512 sector writes in flight, a new replica caught up, fell behind again, and had not joined after 60 s. Most seeds did not show it.

## Cause
The throttle ended once the follower had stored all that was applied. A learner must be close to the *end* of the log, which so deep a queue keeps further ahead.

## Fix
For a learner, it lasts until that has the whole log or is promoted.

## Test
`a_new_replica_joins_under_any_flood` in `node/tests/scenarios/outrun_copies.rs` showed it. It depends on timing, and other changes have since moved that run off the case.
