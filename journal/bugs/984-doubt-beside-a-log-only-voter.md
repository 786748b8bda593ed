# 984. A replica that is in doubt waits beside a log-only voter

**This bug is open.**

## How it showed
A review of the known bugs found it on the page of [bug 292](292-needless-divergence-beside-a-log-only-leader.md), and the model reproduces it. C is log-only. A crashes with an entry that only it has, and has applied a later one.
A vouched election of B and C drops that entry. Then B dies, and A returns. The owner vouches, C is elected, and nothing is served until B returns.
If B's disk is lost for good, the model's chunk never serves again, which breaks C1. A and C still hold the data between them.

## Cause
A cannot tell whether it has applied the dropped entry, so it joins only after a mend. That takes a leader's blocks, and C has none. A cannot lead, since its term history is older.

## Fix
None yet. What could be tried: A's stamps in that entry's own range may show that it was never applied. Today it goes by the highest stamp of the whole chunk.

## Tests
`known_issue_one_that_is_in_doubt_waits_beside_a_log_only_voter` in `model/tests/scenarios/mending.rs`.
