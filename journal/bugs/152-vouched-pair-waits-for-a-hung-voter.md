# 152. A vouched pair waited for the entries of a voter whose reads hang

## How it showed
Two voters had restarted, the third's reads hung, and the owner vouched. No leader was elected.

## Cause
The hung voter's vote named an entry that it could not supply. The next candidacy does without such a vote ([95](95-voter-that-cannot-supply.md)), but not beside an untrusted voter,
since that election needs all three. With a vouch it does not.

## Fix
The exception holds only while the replica has no vouch.

## Test
`a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries` in `sim/tests/scenarios/`, which failed before the fix.
