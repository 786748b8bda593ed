# 89. Whoever holds a node's credential can stop the cluster

**This bug is open.**

## How it showed
One false report makes the managers decide nothing more until `parvol manager recover`. By an independent reading of the code, a node can also make its
peers exit, claim their free space, and grow the manager's memory without bound, which breaks C15. [security.md](../../docs/security.md#a-hostile-node) has the list.

## Cause
Old metadata and old copies of a disk are found from what single nodes report, and nobody else can check that.

## Fix
Not fixed. To wait for a second node's word would let old metadata or an old disk act meanwhile, which can lose data. Guard the nodes' keys.

## Test
`known_issue_a_node_that_lies_about_the_metadata_stops_the_manager` in `manager/tests/volumes.rs` shows the first of these.
