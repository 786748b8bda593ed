# 641. An election outwaited a voter on a rival branch

## How it showed
In a first attempt at a test for [640](640-rival-branch-replaced-as-stuck.md). Elections should wait while both sides of [a fork](270-fork-with-commands-on-both-sides.md) answer.
After 21 s one succeeded, with all nodes in reach, and one branch was dropped.

## Cause
A roll call ends 4 s after it began, or after a forked voter last answered. But a candidate asks only once, and its wait for votes doubles with each failure. So a voter was lost for not answering a question that nobody had asked.

## Fix
A voter that has shown a fork to a candidate is not lost for that candidacy while it is up or only stalled. The next candidacy begins a new roll call.

## Test
`no_election_outwaits_a_voter_on_a_rival_branch` in `sim/tests/rollbacks.rs`. The stalled case comes from an independent review, and was not reproduced: `nor_one_whose_disk_then_hangs` also passes without that condition.
