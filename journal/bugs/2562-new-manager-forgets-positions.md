# 2562. A new manager has forgotten how far the disks had got

## How it showed
An independent check stopped node 3, and wrote to nodes 1 and 2. Three seconds later it killed them and the owner, and restored both disks to before those writes.
Node 1 started, and the manager was killed 3 s after that. Then the other nodes and the manager started. `attach --force` read the old data and `status` said ok, in 3 runs of 3.
An independent test of the core showed the same with a manager that was stopped cleanly 5 s after the write, in 7 runs of 7.

## Cause
A manager stored the positions of running nodes every 10 s, and not when it stopped. A transaction took 127 nodes, so 600 busy ones got 50 s.
It was so slow because each store was a decision, and every node stores the version of every decision.

## Fix
A round of positions leaves the metadata's revision as it is, so no node hears of it. A thread of its own stores all that have moved every 0.75 s, and the manager does so again when it stops.
That replaces the planner's step, its two clocks and its special case for a node that falls silent. It needs no new record, so it works at level 3. From level 4 on, 64 nodes share a record.

| Option | Result |
|---|---|
| Store all positions when one node is found to be older, or has restarted | It misses a manager that dies with the nodes. |
| Every second, as a decision | Each of 600 nodes would sync its state each second, for as long as any one volume is busy. |
| Records outside `state/` and its checksum | 0.4.0 would not load them, and damage would pass for absence. |
| One record for all nodes | One busy node would rewrite 130 KB with 4,800 nodes. |

## Cost
- **etcd.** With 600 busy nodes a round is one transaction of ten records, and the database grows by 91 MB an hour until it is compacted (measured over 200 rounds). At level 3 it is five transactions and 600 records; three times the room is an estimate. An idle cluster writes nothing.
- **A metadata file** is synced in each round, where it was every 10 s. Nodes no longer write for positions.
- A backup of the metadata that lacks only positions is not found to be old. A recovery would have lost them too.

No fix covers writes that no manager has heard of.

## Test
`manager/tests/positions`, on a real manager, and `manager/tests/repair/disk_positions.rs`.
