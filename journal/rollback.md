# Rolling a volume back in place

## The problem
Undoing a bad migration took 20 commands and two full copies. A rollback must take seconds however much was written, and no replica that was away may bring the undone writes back.

## Options
| Option | Verdict |
|---|---|
| An owner copies back what has changed. | No change to the protocol, but its time and its space grow with what was written. |
| Drop the top layers, and tell each resync which slots are undone. | Judged on paper. The chunk's state needs a list of such ranges, a follower must remember that it has acted on one, and a snapshot that is deleted later takes the border with it. |
| Keep an empty layer as a marker. | Judged on paper. When the marker goes, a follower that was away must be erased, and nothing has checked that the others hold its data. |
| **Empty the layers, and stamp them with the rollback's slot.** | Chosen. It uses a record that the store has, and adds nothing to the chunk's state. Resyncs, repairs and mends see a write. A follower that was away stores the snapshot's data a second time. |

## What the model found
`testing/model/src/snapshots/layers.rs` was extended before any code was written. The design on paper had two rules, and the search with three replicas found two more.

| Run | Rule |
|---|---|
| On paper: a follower merges the snapshot's layer for a leader that has since deleted it, and then applies the rollback from the log. | A replica that a copy has shown the rollback's slot becomes log-only. |
| On paper: it freezes that merged layer again in a replay, and a resync lets it inherit from that. | Nothing is inherited from a layer with later stamps. |
| Found: a resynced replica has inherited a sector, kept no stamp for it, and is repaired from a replica that is before the rollback. | The stamp is kept. |
| Found: the follower that has merged the layer is elected, and resyncs the third before it applies the rollback. | Such a piece counts as showing all that its sender does. |

Checking the layer's stamps when the rollback is applied would have replaced the first and the last rule. But stamps of lost writes look the same and are copied from replica to replica, so all three could have become log-only.

The model takes the log as given, so an election is any replica sending to one that is behind it. It has one sector of one chunk. The two rounds and the manager's part are in the simulator, and in no exhaustive search.

## The manager's part
| Question | Chosen | Why |
|---|---|---|
| Where it is stored | As the volume's owner, named "a rollback to @SNAPSHOT" | The nodes keep that for a recovery, and an epoch orders it. No format changes. |
| Readers that no manager hears | A first round marks every chunk, with a freeze under a reserved id | One round would let such a reader see some chunks as they were. |
| Later snapshots | Deleted first, in the usual way | An owner's credential may not delete a snapshot, so the entry must not be able to. |
| A new name | Takes an epoch | A recovery then knows the later name, and a late request fails. |

## How long it takes
The whole command, in a debug build on one busy machine with three nodes in memory. Each figure is of one run, or of three where it is a range.

| What | Time |
|---|---|
| Two volumes of 64 MiB | 0.10 s |
| One thin volume of 2 TiB, in 205 chunks | 0.24 to 0.31 s |
| Two of those, with 512 MiB to undo in one | 1.3 s |
| The same command again, if nobody has attached since | 0.04 s |
| `volume rename`, of either size | 0.06 s |

PostgreSQL, with its data and its log on two mounts, was rolled back 42 times in 103 s by hand. Each time the snapshots were taken under `pgbench`, and a table was then dropped. It always recovered with its balances
equal and every transaction from before the snapshots, and `pg_amcheck` passed at the end. No node failed meanwhile.

`make faults-rollbacks` does the same while nodes fail. In one run with tables of 32 MiB, all 50 rounds passed `pg_amcheck` with their books balanced. A node was killed or paused in each, before or after the snapshots, and in four of five it missed the rollback.
With `--apart`, which takes the two snapshots one after the other, the first round ended in PostgreSQL's `PANIC: could not locate a valid checkpoint record`. The fault scenario `groups-and-rollbacks` uses a counter on two volumes.
