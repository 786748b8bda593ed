# 263. A leader beside a full follower kept giving up the resync of one with room

## How it showed
In seed 10,004,984, a chunk with all three voters up, and two of them with room, went through 50 terms and answered nothing.

## Cause
The log ended in entries that the full follower had no room for, and the other follower needed a resync. The leader took that for entries that no majority can store, and withdrew after 50 ms.
The full follower then won the vote, but had no room for the entries that its voter supplied. So the resync ran for 50 ms in every 3 s.

We first blamed the full candidate. A trace of the messages showed that it should never have had to stand.

## Fix
A leader does not withdraw while it resyncs a trusted voter whose node is not full. Withdrawing was never needed for safety.

## Test
`a_leader_beside_a_full_follower_waits_for_the_resync_of_one_with_room` in `model/tests/scenarios/full.rs`, which failed before the fix.
