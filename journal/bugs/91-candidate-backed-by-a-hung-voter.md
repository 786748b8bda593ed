# 91. A candidate that only a hung voter backs keeps the best voter from being elected

## How it showed
Seed 228920001352 of the simulator. One node's disk hung, and a chunk had no leader for a minute although the other two were sound.

## Cause
Backing a candidate needs no disk, and voting does. The hung voter backed the replica with the shorter log, for which the other sound one could not
vote. A candidate ignores polls. Each time it gave up it was backed again at once, and it waited twice as long for the vote.

## Fix
For one poll after a candidacy that got no votes, a replica ignores the backing of a stalled peer, if it has a majority without that peer. It then
hears the better voter and backs it. Later polls accept that backing again, since an election beside a suspect voter needs all three.
A candidate also waits at most 3 s more once a silent peer returns, however long its wait had grown (`node/src/replica/timer.rs`).
Bugs [96](96-peer-that-keeps-returning.md) and [97](97-slow-backer-beside-a-suspect.md) narrowed both changes.

## Test
`a_candidate_that_only_a_hung_voter_backs_gives_way_to_a_node_that_returns` in `sim/tests/scenarios/`. Without the first change no leader was elected
within 10 s after an absence of 3 s, and without the second after one of 70 s.
