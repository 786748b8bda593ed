# 2323. The holder of a forgotten write confirmed a resumed owner's stale read

## How it showed
In the model, in the study of [pledges](../pledges.md#why-they-were-removed). It needs none.

A leads, and answers a write with B. A and the owner, on a machine of its own, are both resumed unnoticed, and the owner reads. It got the old data even if B was the first to confirm the round.
C8 excuses that only if B is lost or slow. Real nodes seldom get there, since B's connections to A are dead.

## Cause
B's confirmation names its last slot. The leader looked at that only in rounds that need every voter.

## Fix
From level 3 on, a voter that holds an entry which has yet to leave the leader confirms nothing, and is compared. The read is still stale if the third replica confirms it first.

## Test
`the_holder_does_not_confirm_their_read` in the model's scenarios, with the planted fault `ReadPastHeldEntries`.
