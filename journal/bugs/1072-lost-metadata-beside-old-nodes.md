# 1072. Lost metadata went unnoticed beside nodes of 0.2.0

## How it showed
An independent test of upgrades started a new manager on empty metadata, beside nodes of 0.2.0. `status` said to start the nodes, and `volume list` succeeded with no volume. No release had this bug.

## Cause
Empty metadata starts at level 2. The manager refused the heartbeats by their version header, so it never read that their disks belong to a cluster.

## Fix
The heartbeat of a program that shares a level with the manager's is read first (`server/version.rs`). It is still refused, for its cluster or else for its level.

## Test
`a_node_of_the_version_before_shows_that_the_metadata_was_lost` in `manager/tests/stores.rs`.
