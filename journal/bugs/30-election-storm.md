# 30. A node with 16,000 replicas started an election storm that never ended

## How it showed
With two or three volumes of 8,192 chunks on three nodes, the return of one node left nearly every chunk without a leader for minutes.

## Cause
Pings share a connection with the groups' messages. Behind those of so many groups they came late, each late ping made every leader step
down, and the elections that followed delayed the next.

## Fix
A node is given [at most 2,048 replicas](../../docs/configuration.md#replicas), which is five times the target's 400. The storm needed over 8,000.

At that limit, a node that had missed a write in every chunk was restarted on a machine with a load of 80 on 32 cores. In three runs health was
ok within 6 s, also with all three nodes confined to one core. On that one core, it was ok 5 s after a restart of all three.

## Test
`a_volume_that_would_take_a_node_past_its_replica_limit_is_refused` and `repair_and_balancing_keep_within_the_replica_limit` in
`manager/tests/placement.rs`. Without the fix the volume was made, and the small node was given all 40 replicas.
