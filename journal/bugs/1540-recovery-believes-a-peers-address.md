# 1540. A recovery admitted copies at addresses that a peer had been told

## How it showed
An independent test of the operator's tools found it, and 0.2.0 has it too. Three of four nodes and their gateway are cut off. Spares start with their ids on empty directories, and then on copies of the disks, which wait.
The metadata is lost and recovered. All three copies served, a takeover read old data, and both owners had writes acknowledged.

## Cause
[Bug 1120](1120-recovery-admits-copies.md)'s fix took a peer's address for a node as proof that the disk there had been admitted. But a peer is told of a node, whichever disk it runs on.
Reading for the same mistake gave two more ways in: a copy that starts only after the recovery, and a node of which the recovery found no trace.

## Fix
The disk itself says where it was admitted (`cluster/registrations.rs`). It has always stored its own address with each node spec, and a copy that waits gets none. Its inventory now lists that among the peers, which needs no new message.
A recovery keeps an admission only at that address, and only if no peer has since been told another. Any other node is admitted only after its inventory, and by the rule for a move if that names another address.
A moved disk that holds a volume which the recovery did not find waits for `node trust`. At first that held only for a node's first disk since the recovery: see [bug 1600](1600-copies-between-two-recoveries.md).

Doubting a node whenever any peer knows another address was rejected. One peer that had been down for long would then have stopped nodes that had moved in good order.

`status` said that every waiting disk was "at a new address", which was wrong for one that takes another's place. It now allows for both.

## Cost
A node of 0.2.0 does not tell its address, so every peer must agree with its present one. The rule for moves needs level 2, as before.

## Tests
`what_a_peer_was_told_admits_no_copy_during_a_recovery_or_after_it` in `manager/tests/repair/unproved_moves.rs`, and `an_inventory_names_the_address_at_which_the_last_node_spec_was_applied` in `node/tests/node_spec.rs`.
The node of which there was no trace has no test.
