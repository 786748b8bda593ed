# 1202. A candidate gave up before its roll call could end

## How it showed
The simulator found it in seed 377, once a takeover had to end within 15 s. Two voters were sound and trusted. The third had a hung disk, kept its connections, and answered nothing.
The elections took up to 11 s, where C8 says that they wait 4 s for such a voter. The takeover then waited its own 5 s.

## Cause
A candidacy lasts about 3 s at most, and the roll call waits 4 s. So a candidate that had its votes withdrew. The other voter stood, began its own 4 s, and withdrew too. Only the third candidacy won.

## Fix
Once its roll call is 2 s old, a candidate that has its votes does not time out while a voter is silent and not yet lost. It repeats its question instead. The same elections now take 4 s. In 96 directed runs, the longest took 6.1 s, and 12.1 s without the fix.
Merely skipping the timeout would have been unsafe: the question is repeated only then, so one lost message would have made a sound voter count as lost.
The first version did so from the start. That failed `a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer`: a write waited for seconds, where a rival used to win in 0.3 s.

## Test
`one_candidacy_outlasts_the_roll_call_of_a_silent_voter` in `sim/tests/scenarios/partial_faults.rs`. Trusting both voters at once rarely shows the bug, since their timeouts are then short. It has not been shown on real processes.

## Cost
Some elections that took 4.2 s now take 5 s, since the rival that stood second is left to finish.
Beside such a voter, a candidate that also lacks an entry may give way one timeout later.
