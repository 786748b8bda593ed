# 84. Shortening an overgrown lineage made the second copy of some entries unusable

## How it showed
In walk 2,000,002,708, whose lineage may recall 3 items in place of 8,192. With the leader's disk lost, two replicas that held every entry
between them never served again.

## Cause
The leader forgot a term because it and one complete follower had durably applied it, although the absent voter had only stored it. That follower
was behind, and its copy was then cut short because the absent voter held all that it had. But the absent voter could no longer name those entries.

## Fix
An overgrown lineage is shortened only once that majority has durably applied *every* sealed term. The follower can then fall behind only by an
entry that the third voter acknowledges later, and that voter first saves its own checkpoint.

## Test
`an_overgrown_term_history_is_not_shortened_on_the_strength_of_a_voter_that_is_behind` in `model/tests/scenarios/old_terms.rs`. Without the fix it ends with
"with the disk of host 0 lost: chunk 0 does not have one leader".
