# 1720. A node whose replicas had all been replaced could not discard them

It lost nothing, and no release has it.

## How it showed
The simulator waited in vain for a replaced replica to go, in seeds 2518648000175 (of [bug 1525](1525-seeds-that-fail-after-standby-room.md)) and 3359151000511.
`status` advised `parvol node discard-lost-writes`, which was refused for good with "reaches none of its peers".

## Cause
A replica that was replaced after a trust is kept until the operator discards it. If that is all that its node holds, no other node is its peer, so it stays isolated.
The command shared its checks with `node trust`, which refuses an isolated node because that draws a new trust id when it rejoins.

## Fix
An isolated node that keeps such a replica may be given that command. The manager removes the replica through the node spec, which needs no peer.
If the node rejoins first, the command lapses, and `status` advises it again. A trust is refused as before. It costs nothing.

## Test
`a_node_without_peers_can_discard_its_replaced_replica` in `manager/tests/repair/lost_writes.rs`.
