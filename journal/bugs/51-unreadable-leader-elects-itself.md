# 51. A leader whose reads fail elects itself again and again

## How it showed
In one seed of the simulator a chunk went through 28,000 terms in a minute, and served nothing, beside two sound replicas.

## Cause
A leader that cannot read an entry for a follower steps down. It had the latest lineage, so it won again at once, was supplied the entry, and failed
to read it before any follower had joined.

## Fix
Such a leader lets the others stand first, as one with damaged blocks does.

## Test
`a_leader_that_cannot_read_its_entries_lets_the_others_stand_first` in `sim/tests/scenarios/`. Without the fix the same replica won several elections in a row.
