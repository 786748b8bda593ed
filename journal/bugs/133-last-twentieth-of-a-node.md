# 133. A replica stays behind on a full node although another node has room for it

## How it showed
The last recipe for full disks in operate.md adds one node to three full ones. With small nodes of 256 MiB, it stayed degraded in 8 runs of 37 on a busy machine.
One node stayed full, one chunk kept only two current copies, and `status` said that repair was blocked for lack of room.

There was room. Such a node takes about 226 MiB of writes, and one move would have brought another node to 220 MiB. Runs that settle end with a node that holds just that much.
C11 says that replicas move to emptier nodes as far as hosts and racks allow, and C13 asks only for a node with room. Nothing is lost, and writes go on while two replicas of each chunk have room.

## Cause
A replica that is behind on a full node is moved by balancing, and never by repair. Balancing fills no node past 95% (`MOST_FILL` in `manager/src/cluster/space.rs`), and the destination
must end five percentage points emptier than the source was before the move (`best_move` in `balance/bytes.rs`). Both rules keep replicas from moving back and forth. They also apply when the move would restore
a third copy, although repair and drains may use all of a node's room.

## Fix
If a full node has no ordinary move, a replica that is behind on it may fill another node to 99% (`restore_copy` in `balance/bytes.rs`). The last hundredth is room for writes.
Without it the replica would fall behind again at once, and so would the others on its new node.

Such moves end. A replica that has moved is in sync, so it moves again only after further writes have filled its new node. A copy that does not fit, because of the store's overhead, is called off,
and needs an eighth more room on that node each time, as in a drain.

It stays a part of balancing. Repair would give up the spread over racks for it, and would not first look for a better move.

## Tests
`a_replica_that_is_behind_on_a_full_node_moves_to_a_node_that_it_nearly_fills` and `such_a_move_is_not_repeated_if_the_stores_overhead_does_not_fit` in `manager/tests/space.rs`.
