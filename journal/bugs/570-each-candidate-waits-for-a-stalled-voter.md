# 570. Candidates took turns at waiting for a stalled voter's entries

## How it showed
The simulator's `a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries` plays 8 seeds, and failed under small shifts of timing.
In 23 of 500 seeds no leader served within 10 s, although two of three voters were sound (C7).

## Cause
Under the fix of [bug 95](95-voter-that-cannot-supply.md), a replica ignored the stalled voter's vote only after a candidacy of its own had timed out for want of entries.
The other sound voter ran out of patience first, and the stalled one backed it. So each cut the other's candidacy short, and neither learned anything.
After 3 s without a leader both also took the stalled peer to be needed, which turned the rule off.

## Fix
A candidate that cannot decide with all its votes tries again without those of stalled peers (`consensus/src/group/merge.rs`). To the protocol those are lost messages,
and the roll call still waits for such a peer if it may hold an answered write. The votes are kept, in case the entries come after all. The older rule is gone.

## Test
`a_candidate_does_without_the_entries_of_a_stalled_voter` in `consensus/tests/interleavings/giving_way.rs` fails without the fix. The simulator's scenario passed 600 of 600 seeds.

An independent review found that the model's searches stall no peer, and that the random walks of `make test` never reach this rule. They cover it only as a lost vote.
No interleaving failed when the rule ignored the roll call, so two were added beside the first: one for the roll call, and one for an untrusted candidate with and without a vouch.
