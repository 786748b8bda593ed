# Keeping a volume on a few sets of three nodes: built, and not shipped

## The problem
Among 30 nodes a write takes twice the packets that it takes among three, since few of a volume's messages share one. A prototype that founded each volume on eight triples had gained a quarter, without workers.

## The design, in [sets.patch](sets.patch)
Nothing is stored. A chunk's index names its *set*, one of eight for each 256 chunks, and a set belongs wherever its first chunk is. Balancing counts each chunk there and moves only first chunks, and the others follow.
Repair prefers the set's node. A set has one leader, unless that would lead a tenth more than its cell's mean. An old volume drifts to its sets, about one copy at a time in each cell.
The patch was made against the commit that added `balance/leaders.rs`. One of its tests, `replicas_leave_a_node_well_before_it_is_full…`, still fails on a count, and it has not met the simulator.

## What it gained
Thirty nodes on nine cores, ten volumes flat out, 16 KiB writes to 30 chunks each, TLS, stores in memory, the `dev` profile. The machine was busy with other work, so these steer and prove little.
One cluster ran both loads in turn, five times each: to chunks of 30 different sets, and of eight. The cells have the median and the range.

| | Writes a second | Nodes' CPU for each, µs | Gateway's | Packets |
|---|---|---|---|---|
| 30 sets | 20,000 (19,900 to 20,800) | 433 (424 to 441) | 102 | 9.4 |
| 8 sets | **17,800** (16,800 to 18,000) | **491** (487 to 522) | 103 | 7.9 |
| 30 sets, no workers | 19,900 (18,100 to 20,600) | 419 (417 to 455) | 103 | 9.3 |
| 8 sets, no workers | 20,100 (19,000 to 20,900) | 418 (408 to 440) | 88 | 7.3 |

So the packets fell by a fifth, and nothing else gained but the gateway. With workers it lost a ninth: the busier connections move to them, and they took 1.0 cores in place of 0.2.
Against 085a9b93, in separate clusters, the packets fell from 8.4 to 6.3, and the rate did not rise either. Ten clusters of three were not run.

## Costs
From the manager's own code, in the model of its tests.

| | Single chunks | Sets |
|---|---|---|
| 600 nodes, 400 volumes: the fullest node over the mean, in replicas; in leaders | 0.2%; 1.2% | 6.2%; 10.3% |
| The same after a rack is lost | 3.2%; 5.8% | 8.7%; 12.4% |
| Peers of a node | 27 | 19 |
| 120 nodes, 10 volumes | 4%; 8% | 50%; 50% |
| Senders for a lost node, among 10 nodes with one volume | 9 | 5 |
| Triples that hold a chunk, to which the chance that three failures lose one is proportional | up to 80,000 | 3,200 |
| Leaders of one volume of 200 chunks, which bound its rate | up to 200 | 8 |
| Moves for an old volume of 64 chunks | 0 | 168 |

## Why it is not shipped
It would copy most of every existing volume once, and nine tests of evenness and of parallel repair would need smaller volumes. That needs a gain, and none was measured.
It may have one where packets are the whole cost, as on separate machines. Measure it there, or with a release build on a quiet machine, before anything else.
