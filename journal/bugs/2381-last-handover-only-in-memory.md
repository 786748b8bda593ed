# 2381. A power cut ends the nodes' copies of the last handover

## How it showed
[The proof](../impossible.md#9-a-decision-that-only-the-metadata-had) left it out. An owner leaves, the three nodes that keep its last handover restart, and the metadata is lost.
The next owner then has no watermark. That loses writes if one replica is lost and another was set back unnoticed.

## Fix
A node stores it before it answers, [as the state of a chunk that no volume has](../../docs/internals/format.md#handovers).

| Option, weighed on paper | Why not |
|---|---|
| In the node's own state | That is written each second under load, and all volumes would share its 256 KiB |
| In the state of the replica that was addressed | That is written at each of its checkpoints, and a move would drop it |
| Each chunk's part at its own replicas | 600 synced writes for each stop of a 2 TB volume, and a replica that is set back loses its part |

Once stored, a made-up epoch would have kept out all later handovers for good. So a node drops one that the manager does not believe.

## Test
`the_last_handover_outlasts_a_power_cut_of_every_node` and the next two in `node/tests/scenarios/relays.rs`. Each fails without the fix.
