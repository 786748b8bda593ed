# 360. A leader's checkpoint made the acks in flight count for nothing

## How it showed
In an independent review of [284](284-ack-for-another-life.md), and then in a scenario: a burst of 600 writes to disks of 100 MiB/s stood still for 50 ms half-way. It was in no release.

## Cause
An ack has a checksum of the entries that its sender does not know to be committed. A leader that had released some of those could not compare it, and relied on the next
entry to tell the follower more. At the end of a burst there is none, so the remaining writes waited for the leader's timeouts.

## Fix
While any entry is uncommitted, a leader also keeps those that a follower has yet to apply, within the usual bounds. If it has had to release them, it answers such an ack with a `Commit` at once.

## Test
`a_checkpoint_during_a_burst_holds_up_none_of_its_writes` in `node/tests/scenarios/bursts.rs`.

Its first version had fast disks and a leader that retains nothing. That failed with the fix too, probably because the slower follower then needs a resync.
