# 265. One peer that notices nothing hid a node's restore

## How it showed
By reading, and then in two scenarios. A leads, and a snapshot of its memory is taken. It is cut off from C, and commits a write with B. It is resumed at once, and the cut heals.
Nothing else fails.

- If writes waited unread in the snapshot, A gives their slots away again, now with C. B keeps the first ones, and `parvol volume verify` finds a difference.
- A new owner that attaches at once is served by A and C, and reads the old data, although B is up and has the write.

This breaks C1, C2 and C5. C8's exception does not cover it, because B can notice and is not lost.

## Cause
Any one proved connection shows a node that it has run without a break. C's is intact if no ping has passed on it since the snapshot, and its lease has not run out.
That takes 5 s by C's clock: 2 between pings, 2 for an answer and 1 of slack. B resets its connections, but so does a peer that has crashed.
B's first acknowledgement [does show the restore](268-restored-leader-ignores-its-follower.md), but too late if A has filled a slot again.
By reading, a restored follower can likewise elect a leader with C while the holder of the write is out of reach.

## Fix
An election and a fence wait for every voter that is not lost, and replicas compare their logs ([roll-calls.md](../roll-calls.md)). The second scenario ends with B's election.
In the first, the branch that lacks commands is rebuilt from the other. What is left is [270](270-fork-with-commands-on-both-sides.md). An owner that is restored too was bug [271](271-owner-restored-with-its-leader.md).

## What did not work
This page first said that no rule on messages could help, because A, C and a new owner see the same as after the death of B's machine. That holds only while B is silent on a new connection too.

## Test
`node/tests/scenarios/roll_calls.rs`, `model/tests/scenarios/roll_calls.rs`, and the simulator's seeds that begin with an unnoticed restore.
