# 2280. A rebuild searched all the layers below each layer again

## How it showed
The case of [bug 860](860-many-snapshots-rebuild-loops.md) failed in CI: 250 snapshots were not rebuilt in 90 s. The first guess was the follower's list of its changes, but it had used only 6 s of processor time.

## Cause
Verified by a profile of the leaders. A pass searches each layer for changes after the slot of the layer below. `changed_since` stepped through every leaf of the whole chain for that, and asked each layer at each step.
So a rebuild cost the square of the layers times the leaves. 0.3.0 has the same code.

## Fix
A layer keeps an upper bound of its stamps, in memory. A search leaves out the layers whose bound is not above its slot, and `max_stamp` those that cannot raise its answer.
The follower's list now goes by a leaf's extents, where it asked about each of 64 grains.

## Test
`a_search_for_changes_takes_no_steps_for_the_layers_without_any` in `store/tests/store/layers.rs`.
