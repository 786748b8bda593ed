# 294. A vouch for four kept waiting for a voter that stood and could not win

## How it showed
In seed 176, once other fixes had shifted it. During a move, a voter that stays won an election and then found two sealed entries damaged, which only it had. It stood 56 times in vain.
The other three could have elected without it.

## Cause
A vouch for four needs both voters that stay. The owner leaves one out only if nobody stands ([261](261-vouch-for-four-across-a-cut.md)).

## Fix
It also does so after eight terms of the era, if nobody leads. A slow election does not need that many, since each is given twice as long.

## Test
`a_voter_is_left_out_if_election_after_election_gives_no_leader` in `client/src/vouching/selection.rs` checks the rule. No scenario spells out the whole stall.
