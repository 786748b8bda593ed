# 1543. A node without room for the list of snapshots counted as having stored it

## How it showed
An independent test left a lead: a recovery that deletes a confirmed snapshot. Reading for it gave this and [bug 1541](1541-snapshot-ready-before-it-is-stored.md). It was not run on real processes.

## Cause
Since the fix of [bug 727](727-snapshot-lists-overrun-a-full-node.md), a full node keeps its shorter record, but still stores and reports the node spec's version. A node whose journal has a backlog also saves the version first.

## Fix
From level 2 on, its report marks such a replica of chunk 0, and the manager does not count it. Holding the version back was rejected: the node would refuse a later manager's node specs, and with them the removals that make room.

## Cost
With two nodes of chunk 0 that full, a new manager may list the volume's last snapshot as `creating` until one has room.

## Tests
`a_node_that_had_no_room_for_the_list_of_snapshots_does_not_count` in `manager/tests/snapshots.rs`, and `a_full_node_takes_longer_records_only_when_it_has_room` in `node/tests/scenarios/hostile/journal.rs`.
