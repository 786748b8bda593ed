# 2385. A vouch for four keeps waiting for a leader that fails in part

## How it showed
In seed 2692861002651 of [bug 1703](1703-stalls-of-the-final-soak.md). A moving chunk's replicas are all untrusted, and a voter that stays loses large packets. It wins the vouched election, commits nothing, gives up after 6 s, and wins again.
The other three could have served without it.

## Cause
A vouch for four needs both voters that stay. The owner left one out only if nobody led ([294](294-vouch-for-four-beside-a-damaged-candidate.md)).

## Fix
It also does so 7 s after it has first seen a leader, and begins with that one. The seed then waits 12 s and not a minute.

## Test
`a_leader_that_never_serves_is_left_out` in `client/src/vouching/selection.rs` checks the rule. No scenario spells out the whole stall.
