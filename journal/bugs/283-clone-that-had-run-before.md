# 283. A vouched clone kept its vote if it had run twice before

## How it showed
An independent review read it in the fix of [241](241-vouched-clone-outlives-a-readmission.md), and a scenario then read old data. It is that bug's story, but the clone has run twice while A
was still up, and the original meets A before C. It was in no release.

## Cause
The original had room for two displaced trust ids. A named the clone's two earlier ones, which filled it. C then named the one that mattered, and that was dropped in silence.
The fix had counted copies of a disk, where it should have counted runs.

## Fix
A peer names only its last two ids of other copies, and there is room for six. If one still does not fit, the peer that named it counts as not knowing this copy, so the replicas that it
votes with are not readmitted. Running out of room now costs time, and takes at least four peers that have each missed other runs.

More room alone would not do: once an id was displaced, each peer went on to the one before it.

## Test
`nor_does_one_that_had_run_before` in `node/tests/scenarios/clones.rs`, with two earlier runs and with nine.
`an_original_is_not_readmitted_while_it_has_no_room_to_disown_a_run_of_its_clone` fills all six places, and fails if the seventh id is dropped in silence.

The same review found nothing wrong with the fix of [240](240-repeated-vouch-elects-two-pairs.md).
