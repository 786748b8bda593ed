# 124. With no manager, a removed replica keeps its space, even after a trim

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
At level 2, a node that is short of space asks whether a replica that is no longer in its target has been removed (`group/removal.rs`). A leader that serves answers once it and another complete voter have synced everything through the removal.
That is no less than a manager asks before it destroys the replica. The replica then erases its blocks, and stays as a log-only one until a manager retires it.

It keeps them if it may have the last copy of something: after lost writes, during a fork, or if a vouch or a `node trust` has followed its last entry. Only a manager then frees them, as before.

## What was rejected
| Option | Why not |
|---|---|
| Destroying the replica | The assignment still names it, so the node would make it again with no memory of its votes. |
| Having the leader tell every replica that it removes | A lost message or a restart would undo that, and a node with room would give up a copy for nothing. |
| Asking at every poll | In the model, questions and unusable answers went round for ever in about 1 walk of 200. A node asks only when it looks at its space. |

## Tests
`a_removed_replica_frees_its_space_while_no_manager_answers` in `node/tests/scenarios/removed_replicas.rs` was the expected failure. `model/tests/scenarios/removal.rs` also has a removal that is not committed.
