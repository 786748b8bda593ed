# 65. An old disk can serve with the lost node after its successor was trusted

**This bug is open.**

## How it showed
A node's disk is replaced, and another node is lost just as the new replica is promoted. `parvol node trust` lets the chunk go on
([bug 8](08-rebuild-on-the-same-node.md)), and writes are acknowledged. The third node then goes down, the old disk is put back, and the lost node returns.
These two serve the data from before those writes. This breaks C9.

## Cause
Neither of them has heard of the promotion, so they are a majority of the members that they know.

## Fix
Partly fixed. The manager records the old disk as an old copy when its successor is trusted, so it does not vote. That leaves an old disk whose witness
is intact and which starts while no manager answers, and one that is trusted too before the manager has seen its replica removed. Do not put the old
disk back without a manager until the lost node has caught up or has been replaced.

## Test
`known_issue_an_old_disk_serves_with_the_lost_node_after_its_successor_was_trusted` (`node/tests/scenarios/replaced_disk.rs`) reads the old data.

## What did not work
Removing the old voter before the promotion was rejected on paper. It passes through a state in which the loss of either other voter stops the chunk on both disks.
