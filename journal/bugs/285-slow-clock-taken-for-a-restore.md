# 285. A skewed clock was taken for a restore, so the owner could not vouch

## How it showed
As a stall in 22 of 250 seeds whose clocks drift by up to 40%. One node was dead, another returned from a cut, and the chunk waited. It was in no release.

## Cause
The returning node's clock was faster than the manager's, so its [cookie](../evidence-of-a-restore.md) seemed older than the manager's clock allowed. That ended the session just when it was needed.
The wrong guess was that such a false alarm is harmless. It comes with each return, which is when a vouch is wanted.

## Fix
A holder measures the issuer's pace, from its first cookie to each later one, and goes by that if it is slower than its own. The price is that the clock shows little in the first second of an
acquaintance, and that an earlier freeze counts as a slower pace. A clock that changes its pace during a cut can still cost a vouch.

## Test
`a_clock_that_always_runs_slow_has_lost_no_time_until_it_is_set_back` in `types/src/set_back/tests.rs`.
