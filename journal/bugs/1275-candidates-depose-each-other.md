# 1275. Two candidates can depose each other for as long as their messages stay in step

**This bug is open.**

## How it showed
The model's walks 6,000,000,877 and 6,000,000,932 found it. Two replicas win in turn, thousands of times, with no timeout between. The second walk has no vouch and no mend.
The model delivers packets strictly in order there. It has not been seen in the simulator or on real processes, where delays vary.

## Cause
Not traced. In both, the third voter answers one rival's pre-vote while the other's term is being sealed.

## Test
`known_issue_no_walk_at_level_1_or_with_many_mends_stalls` in `model/tests/proof.rs`.
