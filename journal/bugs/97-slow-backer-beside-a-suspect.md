# 97. A slow voter's backing is ignored beside a suspect

## How it showed
An independent review restarted three nodes, of which one was suspect and another took 5 s for each write. No leader was elected in ten minutes.
Before the fix of [bug 91](91-candidate-backed-by-a-hung-voter.md), that took 24 s.

## Cause
The election needed all three. While the other two did without the slow voter's backing, it stood itself, and met
[bug 98](98-slow-candidate-beside-a-suspect.md).

## Fix
A replica that is suspect, or has had a suspect's vote in this election, ignores no backing and no vote (`node/src/replica/timer.rs`).
That ends when the suspect is trusted ([bug 107](107-election-after-trust.md)).

## Test
`a_slow_voter_can_back_a_candidate_beside_an_untrusted_replica` in `node/tests/scenarios/slow_disks.rs`. Without the fix no leader was elected.
