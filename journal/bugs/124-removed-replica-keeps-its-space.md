# 124. With no manager, a removed replica keeps its space, even after a trim

**This bug is open.**

## How it showed
Seed 431507000640 of the simulator, at 1d5d7ec. The manager began to move a replica off a node, and was stopped 0.9 s later, before it had retired that replica.
The group finished the move, and a client then trimmed 4 MiB of the chunk. The removed replica kept that data, and its node filled up.
A second chunk had one replica on that node and one on a broken node, so its writes stalled.

Writes do need two replicas with room, but the data that the volumes still held fitted on that node. Freeing space did not bring writes back (C11), and only a manager
could have (C12). Nothing is lost. The stall ends when a manager or the broken node returns.

## Cause
A group removes a voter by itself, and sends it no more entries, so later trims do not reach it. A node destroys a replica only on a manager's order, which follows once a leader
has reported that the move has ended (`finished_moves` in `manager/src/cluster/repair.rs`). In bug [122](122-successor-on-an-avoided-node.md), a running manager failed to end a move. Here none was running.

## Fix
Not fixed. A node would have to destroy a replica on its group's word that the removal is committed. That would be a second way to destroy data, and needs its own argument for safety.
The simulator does not excuse this stall, so a long soak can fail on it.

## Test
`known_issue_a_removed_replica_keeps_trimmed_data_while_no_manager_answers` in `node/tests/scenarios/removed_replicas.rs`.
In `a_removed_replica_frees_its_space_when_a_manager_retires_it`, the same writes go through after the order to destroy the replica.
