# 1270. With a host down, a new volume on emptied nodes waited for an operator

## How it showed
An independent test of the replication core found it, in 3 runs of 3. It came with the fix of [bug 849](849-new-volume-beside-dead-node.md), and was never released.
Three hosts have two nodes each, and one host is down. Small volumes are made and deleted. Within ten, one cannot be attached.

## Cause
The manager had an emptied node B keep its peers, so B remembered A's call. A got other peers. When its next volume was with B again, it dropped its last proved connection and took itself for new.
B said that it had called before, which is the sign of a restore, and so A's replica was untrusted.

## Fix
The manager's rule is gone. A node keeps a former peer for as long as only former peers prove that it has run without a break, and forgets that peer's calls at once.
That also covers a node whose peers all change while it has replicas.

## Cost
A drained node pings its last peers until either restarts.

## Test
`a_node_whose_peers_all_change_keeps_its_trust_id` in `node/tests/scenarios/restarts.rs`.
