# 1900. A peer did not name a clone's latest run if it was first told of two others

The readmission was seen. The stale read that can follow it, as in [241](241-vouched-clone-outlives-a-readmission.md), was not played. 0.3.0 has this bug.

## How it showed
`an_original_is_not_readmitted_while_it_has_no_room_to_disown_a_run_of_its_clone` failed under half of all seeds. Its bystanders raced to name the clone's runs,
and healing the network delivered the dead clone's last call to every node. With the peers met in a fixed order, and that call held back, it still failed.

## Cause
A peer names the last two trust ids of other copies in its history. The ids that a caller has displaced went to the end of that history if the peer did not know them.
Two such ids thus took the place of the peer's own latest, which it then never named. The original was readmitted although a voter had not heard of that run.

## Fix
`DiskHistory::add` keeps the last two ids of other copies at the end. No message or stored format changes.

## Test
That scenario, in `node/tests/scenarios/clones.rs`. It fails without the fix.
