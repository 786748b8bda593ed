# 95. A voter whose reads hang keeps a candidate waiting for its entries

## How it showed
Seed 228920009779 of the simulator. One node's reads hung, and a chunk held election after election for a minute although the other two were sound.

## Cause
That node could still save a term, and its vote came first. The vote named entries that the candidate lacked, so the candidate waited for them, and they
could not be read. The other two would have been a majority that never had those entries.

## Fix
After a candidacy that had its votes and still timed out, the next one ignores the vote of a stalled peer, if it has a majority without that peer
(`node/src/replica/timer.rs`). To the protocol that is a lost message. If the other votes do not suffice, the candidacy after that takes it again.
[Bug 570](570-each-candidate-waits-for-a-stalled-voter.md) has since replaced this rule.

## Test
`a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries` in `sim/tests/scenarios/`. Without the fix no leader was elected within 10 s.
