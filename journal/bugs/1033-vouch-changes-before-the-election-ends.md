# 1033. During a move, the owner changed its vouch before the election could end

## How it showed
Seed 2300000008039 of the simulator, on 0.2.0. All four replicas of a moving chunk were untrusted. One voter had damaged entries that only it held, and was cut off from a second. The chunk served nothing for a minute.

## Cause
Only a vouch that left the damaged voter out could elect a leader. The owner tried that one for 3 s. But the candidate's roll call waits 4 s for a voter that has more entries and does not vote (C8). The next try would have come 36 s later.

## Fix
Once a replica has stood under a vouch that leaves a voter out, the owner keeps to it for at least 7 s.
It still first allows eight candidacies of all four, which took 23 s in this run.

## Test
`a_voter_stays_out_while_the_election_without_it_calls_the_roll` in `client/src/vouching/selection.rs`. The seed passed with this change alone.

## Cost
If the first voter that is left out is the wrong one, the second is tried up to 4 s later.
