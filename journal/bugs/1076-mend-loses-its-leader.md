# 1076. A chunk waits if its leader dies in the middle of a mend

It is a cost of the mend of [bug 700](700-sound-replica-erased.md).

## How it showed
An independent test of that fix killed the leader during a mend, and started the third node, which was behind. The chunk answered nothing for the 25 s that the test waited, although the volume was attached.
The `node trust --without` that `status` advised cured it, and nothing was lost. 0.2.0 had erased the replica by then.

## Cause
The replica that is half mended has the best log, but its blocks are of two term histories. It cannot win a vouched election.

## Fix
The blocks count as mixed only once a mend brings a slot that the replica's own term history does not fill alike. Until then they show only a part of its own log, which it would apply again.
A leader that has not sealed its term has no entries of its own. One that has sealed it leaves another voter with the later term history, which is elected and mends the replica again.

## Test
`one_whose_mend_loses_its_leader_is_elected_beside_a_voter_that_is_behind` in `model/tests/scenarios/mending.rs`.
