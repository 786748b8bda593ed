# 1615. A replica that was kept after a trust blocks its chunk's repair onto that node

## How it showed
An independent test of commit 35caf849 found it, on real processes. No disk is restored. Three of four nodes crash, 2 and 3 are rightly trusted, and node 1 is replaced and returns. Node 2 then dies.
The chunk stays on two copies, and `status` blames node 1's disk and network. `parvol node discard-lost-writes 1` ends that. If that command comes first, the chunk is rebuilt in 7 s.

## Cause
The rebuild is placed on node 1, which keeps its old replica and cannot hold two of one chunk.

## Fix
Neither repair nor balancing chooses a node that keeps a replaced replica of the chunk (`keeps_replaced`). `status` says that the chunk cannot be rebuilt there until the command, and that no node can take the replica if there is no other.

## Cost
With no other node, the chunk still stays on two copies until the operator frees the kept replica. The manager cannot know that the trust was right, and a disk holds one replica of a chunk.

## Test
`no_chunk_is_rebuilt_on_a_node_that_keeps_a_replica_of_it` in `manager/tests/repair/lost_writes.rs`.
