# 300. A replica that froze on a lost branch of a fork kept later writes in its snapshot

## How it showed
It was found by reading, and then reproduced. A leader is restored with its memory while a `Freeze` waits in its socket. Its first life had put another entry before that freeze,
and one follower had applied both and a later write. That follower is away until the leader has released its log. After the resync its snapshot shows the later write.

## Cause
A layer is named by the slot of its freeze, and the two branches had different slots. The follower took its own layer for a deleted one, merged it with the top, and froze the result.
The pieces replace only what the leader's layer has changed.

## Fix
A follower that is sent a checkpoint with one of its snapshots in another slot empties itself, as one that has diverged does. A branch without the freeze has no later write either,
since a leader serves no owner whose answered commands it lacks.

## Test
`a_replica_that_froze_on_a_lost_branch_keeps_later_writes_out_of_its_snapshot` in `node/tests/scenarios/snapshots.rs`.
