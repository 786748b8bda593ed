# Leading a chunk near its owner

## The problem
With replicas in three zones, two chunks in three are led from another zone than the owner's. Each of their requests then crosses between zones twice.

## Options
| Question | Not taken | Chosen, and why |
|---|---|---|
| Who is near | A `rack` setting for gateways. It cannot say whether the distance matters. | The owner times TCP's handshake, which the kernel answers however busy the node is. A node is far if it is 0.25 ms further than the nearest. |
| Flapping | An average with hysteresis. | The shortest time ever seen, so a node can only turn out nearer. A gateway that migrates keeps its old view until it attaches again. |
| Who moves the leader | The owner asks a follower to lead. The nodes would hand it back to the preferred one. | The manager changes the preference, and so can bound the piles: twice the cell's mean, or 32 chunks. |
| Where the manager keeps it | In the metadata. | In memory, for 10 minutes. The owner repeats it every 2 s, and a new manager moves no attached volume's leaders for 6 s. |

An owner that finds no far node never calls, and one whose nodes are all on loopback measures nothing.

## What it gained
Three nodes in three network namespaces with 2 ms between them, the owner beside one, 24 chunks, lone 4 KiB requests. One run on a busy machine, with [sets](sets.md) in the same build.

| | Chunks led near the owner | Median write, ms | Median read |
|---|---|---|---|
| In the first seconds | 9 | 5.7 | 5.5 |
| Two samples afterwards | 24 | 3.3 and 4.0 | 3.3 and 3.7 |

All four processes shared a boot id, so the safe mode's further round trip is not in these. The tests are `near_owners` in the manager's `placement`, and those of `gateway/src/distances.rs`. None in `make test` has real delays.
