# 146. A vouch split the vote

## How it showed
On saturated disks, a vouched election took 10.8 s, of which 3 s went on a term in which both replicas stood.

## Cause
Both get the vouch at once. Only a first pre-vote insists on its rank, and each had already held many in vain.

## Fix
A new vouch starts a first pre-vote.

## Test
`an_election_ends_while_a_voter_reads_its_log_for_a_follower` in `node/tests/scenarios/slow_disks.rs`.
