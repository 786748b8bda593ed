# 77. A damaged entry beside a full candidate stalls the election

**This bug is open.**

## How it showed
About one in 40,000 of the model's walks that are short of space ([36a](36a-failing-walks.md)). All three voters are up, and none is elected.
This breaks C7 and C11.

## Cause
One voter holds the only copy of an entry that its own lineage keeps, and that copy is damaged, so it cannot win. The next in line has no room
for the entries that the third would supply.

Walk 2,000,305,818 ends in a similar state, which has no test of its own. The voter with the longest prefix has no room at all for an entry that
a voter with a damaged entry supplies.

## Fix
Not fixed. A candidate would have to drop an entry that an earlier merge has kept, which the argument for safety does not allow. Nothing is lost,
and the election ends when the full node is given room.

## Test
`known_issue_a_damaged_entry_beside_a_full_candidate_stalls_the_election` in `model/tests/scenarios/full.rs`. The walks do not excuse it.
