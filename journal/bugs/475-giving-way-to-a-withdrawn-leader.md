# 475. Two sound replicas kept giving way to a leader that could not read

## How it showed
The simulator's seed 323, on a branch that changed when challenges leave. One node's disk failed its reads, and that node was elected 1,131 times in a row.
The chunk served nothing, although it had a sound majority (C7). No data was lost.

## Cause
The leader had answered some writes with one follower's help and some with the other's. It withdrew, since it could read no block to catch either up.
The better follower stood. Its roll call showed that the old leader had entries that it lacked, so it gave way at once, before it had asked the third
voter, which had those very entries. The old leader stood again a timeout later.

## Fix
A log's summary says whether its replica has withdrawn, and no candidate gives way to such a one. The rule for safety is unchanged: the candidate
merges only once it has every entry that that voter may have answered.

Giving way only after all votes have come would also work, but would add a save to every election that the wrong replica starts.

## Test
`consensus/tests/interleavings/giving_way.rs`. Its first test failed before. The second shows that the two still wait if a write is really missing.
