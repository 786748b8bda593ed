# 114. A flooded chunk is not rebuilt on a disk that is much slower than its writes

## How it showed
In the audit's part `hot-rebuilds`, one chunk was written at 100 to 160 MiB/s and lost a node. The only spare node's disk did 15 MiB/s.
In two runs of two, the chunk's 30 MiB were not rebuilt in 75 s. It served throughout on two replicas, and was whole soon after the flood had ended.
`status` said degraded, but did not name the spare node in that time, and estimated half a minute more. This breaks C13.

## Cause
The fix of [bug 100](100-copy-that-never-catches-up.md) slows a chunk's writes for a copy, but not for a follower that stores less than an eighth of their rate,
because a very slow disk must not stall a chunk (C7). The passes of the copy then do not shrink. After eight such passes in a row the follower is
reported as stuck and is replaced, which helps only if another node can take the replica and is faster.

## Fix
The limit of an eighth is dropped for a *new* replica of a chunk that has fewer than three voters in sync, once eight passes have failed to shrink. It must still store 2 MiB/s.
It is reported as stuck until a pass has shrunk, so a long copy still goes to another node after `repair_wait` if there is one. Otherwise the chunk is written at half of that disk's speed until the replica has caught up once.

A voter that falls behind again is not waited for in this way. It already lets the chunk survive another failure, and would keep the chunk slow for good.

## Test
`a_new_replica_joins_on_a_disk_that_does_a_twentieth_of_the_writes` in `node/tests/scenarios/outrun_copies.rs`.
The audit keeps the new replica's disk at a third of the others' rate.

## What did not work
- Without the limit of an eighth for any follower, a writer waits longer for a voter that has become very slow, and two other tests of that file fail.
- Dropping it only while the replica is a learner: it was promoted during a short spell of slowed writes, and fell out of the log before it had ever been in sync.
