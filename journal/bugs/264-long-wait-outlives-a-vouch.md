# 264. A wait for votes that had grown to minutes outlived a vouch

## How it showed
The test of [91](91-candidate-backed-by-a-hung-voter.md) failed once the fix of [260](260-new-node-restored-beside-a-stranger.md) had shifted its timing. A voter returned after 100 s, and no leader was elected.

## Cause
A peer's return cuts short only the candidacy that is under way. The owner's vouch then began another, which the hung voter backed. That one had the whole doubled wait, and ignored the better voter's polls.

## Fix
The first vouch of an era starts the doubling again. A repeated one does not, so a slow voter still gets its time.

## Test
`a_candidate_that_only_a_hung_voter_backs_gives_way_to_a_node_that_returns` in `sim/tests/scenarios/`, unchanged.
