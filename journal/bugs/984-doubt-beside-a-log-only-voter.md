# 984. A replica that is in doubt waits beside a log-only voter

**This bug is open.**

## How it showed
A review of the known bugs found it on the page of [bug 292](292-needless-divergence-beside-a-log-only-leader.md), and the model reproduces it. C is log-only. A crashes with an entry that only it has, and has applied a later one.
A vouched election of B and C drops that entry. Then B dies, and A returns. The owner vouches, C is elected, and nothing is served until B returns.
If B's disk is lost for good, the model's chunk never serves again, which breaks C1. A and C still hold the data between them.

## Cause
A cannot tell whether it has applied the dropped entry, so it joins only after a mend. That takes a leader's blocks, and C has none. A cannot lead, since its term history is older.

## What was done
A replica that waits for a mend looks at the stamps in each dropped write's own range (`check_stamps` in `group/mending.rs`). If all are lower than that write's slot, it joins without a mend.

The doubt remains if the store tells only a neighbour's stamp, as for merged trims, or if the dropped entry is no write or trim.

## Tests
`one_whose_stamps_end_its_doubt_serves_beside_a_log_only_voter` in `model/tests/scenarios/mending.rs`.
Walk 6,000,001,607 has the rest, in `known_issue_no_walk_at_level_1_or_with_many_mends_stalls` in `model/tests/proof.rs`.
