# 65. An old disk can serve with the lost node after its successor was trusted

## How it showed
A node's disk is replaced, and another node is lost just as the new replica is promoted. `parvol node trust` lets the chunk go on
([bug 8](08-rebuild-on-the-same-node.md)), and writes are acknowledged. The third node then goes down, the old disk is put back, and the lost node returns.
These two serve the data from before those writes. This breaks C9.

## Cause
Neither of them has heard of the promotion, so they are a majority of the members that they know.

## Fix
The old disk is untrusted when it starts, as every disk now is, so it does not vote without all its voters. The manager also records it as an old copy when its successor is trusted.

## Test
`an_old_disk_does_not_serve_with_the_lost_node_after_its_successor_was_trusted` (`node/tests/scenarios/replaced_disk.rs`) reads as the first owner and as a new one.
It gets the old data if a start does not make replicas [untrusted](../restored-disks.md).

## What did not work
Removing the old voter before the promotion was rejected on paper. It passes through a state in which the loss of either other voter stops the chunk on both disks.
