# 849. With a node down, a volume made just after the last was deleted waits

## How it showed
An independent test of replication found it in 0.2.0.
One of three nodes is down. The only volume is deleted, and another is made at once. It does not attach.

## Cause
A node whose last replica goes has no peers, and becomes isolated. Its next replicas are trusted only if the manager calls them its first, and that took a report between the deletion and the creation.

## Fix
The deletion itself marks each node that it empties as unused, as of that node's last report. That is what a report which was still on its way would have done.

That alone left the script failing. Probably a peer that got both changes at once remembered the node's earlier call, which rules out that it is new.
So an emptied node that may get replicas again also keeps its last peers, and is not isolated at all. [Bug 1270](1270-new-volume-after-old-peers.md) moved that rule from the manager to the node.

## Tests
`a_node_is_new_again_as_soon_as_its_last_volume_is_deleted` in `manager/tests/set_backs.rs`, and `testing/cases/protocol/new-volume-beside-dead-node.py`.
