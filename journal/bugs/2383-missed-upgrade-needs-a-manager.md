# 2383. Only a manager can tell a node of an upgrade

## How it showed
In 0.3.0, a node that was down during `cluster upgrade` and returned while no manager ran stalled trims across chunk borders (C12). At level 3 it would keep its chunks in the safe mode, and store no positions.

## Fix
A peer's hello names the level that it has reached, and the node raises its own to that. A node whose level rises checks the path to each peer, which sends a hello also to one that was only cut off from the managers.

A client's hello is not believed. A node's credential can now keep its peers from going back to the last release, which is less than it [could already do](89-hostile-node.md).

## Test
`a_node_that_reaches_no_manager_learns_the_level_from_its_peers` in `node/tests/scenarios/upgrades.rs`.
