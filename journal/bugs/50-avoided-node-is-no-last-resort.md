# 50. A node that has recovered is refused repairs for ten minutes, even when no other node can take them

## How it showed
An independent review let one of four nodes hang until its replicas had been rebuilt, healed it, and made another hang. Every chunk stayed at two copies.
In the simulator, a node of three came back with an empty disk and was given no replica.

## Cause
Both came with the fix of bug 28. A failing node was left out of every repair until its next trial, and without replicas it could not show that it works.
And the members of a replaced disk, which stay stuck until they are rebuilt, counted against the node that had the new disk.

## Fix
A chunk that lacks a copy and has no other place tries an avoided node at once. The members of a replaced disk do not count.

## Test
In `manager/tests/repair/failing_nodes.rs`: `an_avoided_node_is_tried_at_once_for_a_copy_that_has_no_other_place` (health stayed degraded without the fix) and
`the_members_of_a_replaced_disk_do_not_make_its_node_a_failing_one` (the node was `Failing`).
