# 1615. A replica that was kept after a trust blocks its chunk's repair onto that node

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. No disk is restored. Three of four nodes crash, 2 and 3 are rightly trusted, and node 1 is replaced and returns. Node 2 then dies.
The chunk stays on two copies, and `status` blames node 1's disk and network. `parvol node discard-lost-writes 1` ends that. If that command comes first, the chunk is rebuilt in 7 s.

## Cause
From reading the manager: the rebuild is placed on node 1, which keeps its old replica and cannot hold two of one chunk.

## Suggested fix
Place no replica on a node that keeps one of the same chunk, and have `status` say that the kept replica holds up the repair. This has not been tried.

## Test
`known_issue_a_kept_replica_blocks_a_repair` in `manager/tests/repair/lost_writes.rs`.
