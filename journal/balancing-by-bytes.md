# Balancing by bytes

**The problem.** The manager balanced the number of replicas and nothing else. Volumes are thin, so equal numbers can
hold very different amounts. An independent review wrote to four chunks of one node among six. That node filled, writes
stalled with the cluster 44% used, and nothing moved. Letting a chunk go on with two replicas only delays this: it
stalls again when a second of its nodes fills, and until then it has lost a copy.

## What nodes report
Each replica's report has its size, and each node's has its room: what clients' writes may still add. The manager does
not work the room out from the capacity, because only the node knows what it keeps back. A node's *fill* is what it uses,
divided by that and its room. Copies under way count as done.

A size is sent again only when it has changed by a 32nd. A replica that grows to 10 GiB in 10,240 steps is in fewer than
250 heartbeats. A change of size does not make the manager plan again; a change of a node's fill by a hundredth does.

## The options
| | |
|---|---|
| Numbers only | With moves by bytes switched off, the random test below stalls at 36% of its goal, and both tests in `parvol/tests/balancing.rs` fail: in one the writes never end, and in the other a node stays full. |
| Bytes only | Not built. A new volume is empty, so all of its chunks would go to the three emptiest nodes, and move again as they fill. |
| **Numbers, with bytes taking over as a node fills** | Chosen. |

- Above 60%, a node gives a replica to a node of its cell that will then be at least five points emptier than the giver was.
- Above 85%, it gives to other cells if its own can take nothing.
- A move for the sake of numbers must leave the taker at 50% or less, or no fuller than the giver. So it never causes a move by bytes.
- New volumes, repair and drains go by numbers, but take nodes that are well above the cluster's fill last, and a copy must fit.
- None of these moves puts two copies in one rack or on one host. A rack that is too small fills up, and its chunks fall to two current copies.
- A move whose target fills up goes back to the old replica if that still votes. Choosing another target instead
  would keep the unfinished copy on the full node until the second copy had ended.

`cluster/balance/mod.rs` gives the order of measures that shows why balancing ends.

## Results
In the manager's model (`manager/tests/space.rs`), 40 random clusters of 8 to 50 unequal nodes fill to 80% through
skewed chunks with no stalled write. At full size (its `figures`):

| 600 unequal nodes, 240,000 replicas | Moves | Fullest node | Most peers | One round of planning at rest |
|---|---|---|---|---|
| 30 racks, filled to 75% | 1,192 | 83% | 29 | 89 ms |
| 3 racks, one smaller, filled to 55% | 496 | 85% | 20 | 307 ms |

The times are from a busy machine, on which an empty cluster took 93 ms. Planning holds the cluster's lock, so the second
case delays heartbeats by that long; a node counts as down after 3.5 s.

On real processes, six nodes of 192 to 384 MiB were filled through the chunks of the two smallest, 1 MiB at a time. In three
runs every node ended at 76% or 77% of its capacity, and the slowest of the 432 writes took 0.19, 0.41 and 0.39 s.
The known limit is speed: a node that is written faster than its replicas can be copied still fills up for a while.

## Wrong guesses
- Empty replicas were first allowed to move to any node that was not far above the cluster's fill, to keep the numbers even.
  The random test then found a chunk that moved twice each time it was written and trimmed. Now a node that is fuller than
  the rest is left with fewer replicas. A test that expected even numbers there was changed to expect them after a trim.
- The first random test skewed its writes by chunk number. Those chunks were spread over all nodes, and it passed with
  moves by bytes switched off. It now prefers the chunks of a few nodes.
- The model took it for an error whenever the manager named a member that its group had removed. But a move can be called off on the
  last report of a leader that has since died, and a real group then refuses the member. The test of faults on full
  nodes models that refusal; the older tests still forbid it.
