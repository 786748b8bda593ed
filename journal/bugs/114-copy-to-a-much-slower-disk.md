# 114. A flooded chunk is not rebuilt on a disk that is much slower than its writes

**This bug is open.**

## How it showed
In the audit's part `hot-rebuilds`, one chunk was written at 100 to 160 MiB/s and lost a node. The only spare node's disk did 15 MiB/s.
In two runs of two, the chunk's 30 MiB were not rebuilt in 75 s. It served throughout on two replicas, and was whole soon after the flood had ended.
`status` said degraded, but did not name the spare node in that time, and estimated half a minute more. This breaks C13.

## Cause
The fix of [bug 100](100-copy-that-never-catches-up.md) slows a chunk's writes for a copy, but not for a follower that stores less than an eighth of their rate,
because a very slow disk must not stall a chunk (C7). The passes of the copy then do not shrink. After eight such passes in a row the follower is
reported as stuck and is replaced, which helps only if another node can take the replica and is faster.

## Fix
None. Reduce the chunk's writes until the copy has ended, or add a node with a faster disk and drain the slow one.

## Test
`known_issue_a_new_replica_never_joins_on_a_disk_that_does_a_twentieth_of_the_writes` in `node/tests/scenarios/outrun_copies.rs`.
The audit now keeps the new replica's disk at a third of the others' rate, since it provokes no known issue.

## What did not work
Without the limit of an eighth, that test's copy ends. But a writer then waits longer for a follower that has become very slow, and two other tests of that file fail.
A fix must tell the only possible place for a third copy from a follower that the chunk can do without.
