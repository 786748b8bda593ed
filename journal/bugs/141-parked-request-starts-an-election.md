# 141. A parked request could start an election whose effects were not carried out

## How it showed
The check of a node's invariants failed in a scenario and in many seeds of the simulator, with "sends a resync without leading". A few seeds failed with "the bytes being read for pieces".

## Cause
A leader below its owner's floor stands again when it is given a request. If that request had been parked, and was parked again, nothing polled the group,
so the save of the new term waited for the next event. Separately, an isolated node dropped finished reads without counting them.

## Fix
A replica polls its group again when a parked request has changed the term. An isolated node drops only its clients' reads.

## Test
`nodes_without_any_spare_room_survive_the_longest_states_and_crashes_amid_a_flood` in `node/tests/scenarios/hostile/journal.rs`, and the simulator's fixed seeds.
