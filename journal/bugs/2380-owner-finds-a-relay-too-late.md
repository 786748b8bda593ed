# 2380. The owner of a large volume finds a node that relays too late

## How it showed
[The proof](../impossible.md#8-an-owner-that-is-silent) left it out. An owner reaches no manager, and only some of its volume's nodes reach both.
It tried one chunk's replicas every 0.4 s, so a turn through 200 chunks took 80 s, and a takeover waits 2 s. The successor then had no watermark, which loses writes if a replica was resumed and the other holder is lost.

## Cause
The owner never learnt whether a relay had got through, so it could not stay with a node that worked.

## Fix
A node answers a second time when a manager has taken the handover. The owner stays with such nodes. While it has none, each round sends every other node an empty handover, and the first three that get one through are sent the whole at once.
A node sends all that it holds in one request. An owner that ends tries two rounds, and a mount's next gateway tells every node.

| Option, weighed on paper | Why not |
|---|---|
| The whole handover to every node | The largest volume would send 40 KB to each of 4,800 nodes, 2.5 times a second |
| One empty handover to each node, which it holds until it has a manager | Silent in an outage, but a node that reboots forgets it unseen |
| A longer wait for larger volumes | 80 s for each takeover from a dead owner of 2 TB |

While every manager is down, a node is sent 2.5 small requests a second for each attached volume that it holds part of. That was not measured at scale.

## Test
`an_owner_finds_the_one_node_that_relays_before_a_takeover_stops_waiting` and the next two in `node/tests/scenarios/relays.rs`. Each fails without the fix.
