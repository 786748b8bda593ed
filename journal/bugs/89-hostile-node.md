# 89. Whoever holds a node's credential can stop the cluster

**This bug is open.**

## How it showed
One false report makes the managers decide nothing more until `parvol manager recover`. By an independent reading of the code, a node can also make its
peers exit and claim their free space, which breaks C15. It could also grow the manager's memory without bound. [security.md](../../docs/security.md#a-hostile-node) has the list.

## Cause
Old metadata and old copies of a disk are found from what single nodes report, and nobody else can check that.

## Fix
Only the growth of what the manager keeps is fixed. It refuses a heartbeat that would leave it with reports of more than 16,384 replicas on one node, which is eight times
what a node is given, or that has overlong lists of members or peers.

The rest is not fixed, so guard the nodes' keys.
- To wait for a second node's word about the metadata or a disk would let old metadata or an old disk act meanwhile, which can lose data.
- Heartbeats that are still arriving are bounded only by 64 MiB for each of a credential's 1,024 connections.
- A claim of space has no useful bound. An honest one covers all the entries that the peer lacks, in every chunk that the node leads, and can exceed
  the peer's free space. A peer that set aside less would promise the same room twice.

## Test
`known_issue_a_node_that_lies_about_the_metadata_stops_the_manager` in `manager/tests/volumes.rs` shows the first of these.
`a_node_cannot_make_the_manager_keep_ever_more_of_its_reports`, beside it, gets no refusal without the bound.
