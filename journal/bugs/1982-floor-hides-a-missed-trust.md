# 1982. A replica that had only entered the period of a trust was destroyed unexamined

## How it showed
From reading, and then in a test. A returns with writes that a mistaken trust has lost, while it is still a member. Its assignment raises its term to the floor. It is replaced before any leader has offered it a term history.
The manager took that term to mean that it had seen the trust, and destroyed it.

## Fix
From level 3 on a replica reports that its term history is of an earlier period than its term. It is then kept, if its chunk has ever had a trust.

## Test
`a_replica_that_has_only_entered_the_period_of_the_trust_is_kept_too` in `manager/tests/repair/lost_writes.rs`.
