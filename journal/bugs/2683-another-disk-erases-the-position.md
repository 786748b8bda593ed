# 2683. A run on another disk erased the position of the first

## How it showed
An independent test of the core started two nodes on empty disks, wrote to a new volume, restarted the manager, and restored both nodes' backups. With no trust given, a new owner read old data, in 5 runs of 5.

## Cause
The manager and each peer kept one position for a node, so the empty disk's replaced the old one's.

## Fix
The manager and each peer keep a position for each of a node's last eight disks. The bound keeps one node's credential from filling their stores.
From level 4 on they store them all: the manager in [the record that 64 nodes share](2562-new-manager-forgets-positions.md), and a peer in its list, which may now name a node twice. At level 3 the earlier disks are in memory only.

## Test
`a_disk_is_not_forgotten_when_its_node_has_run_on_another` in `manager/tests/repair/disk_positions.rs`, and the test in `node/src/older_copy.rs`.
