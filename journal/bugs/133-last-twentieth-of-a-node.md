# 133. A replica stays behind on a full node although another node has room for it

**This bug is open.**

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
Not fixed. A replica that is behind should be allowed the room that repair has. That needs an argument that replicas then do not move between nearly full nodes for ever.
Add a node or free some space. Draining the full node moves the replicas that fit elsewhere, too.

The recipe now has nodes of 272 MiB, so it does not meet this bug.

## Test
`known_issue_a_replica_that_is_behind_on_a_full_node_does_not_move_to_a_node_that_it_would_nearly_fill` in `manager/tests/space.rs`, where the destination would end 97% full.
In `a_replica_that_is_behind_on_a_full_node_moves_to_a_slightly_larger_node_or_with_a_drain`, the replica moves if that figure is 94%, and a drain moves it at 97%.
