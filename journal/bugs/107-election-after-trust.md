# 107. An election beside a hung voter goes on after the suspect is trusted

## How it showed
An independent review of the fixes of bugs 96 and 97 restarted three nodes, of which one was suspect and another had a hung disk. The chunk rightly stalled.
After `parvol node trust` it had a sound majority, and often still elected nobody within 15 s.

## Cause
There were two. The hung voter backed a candidate and never voted, so the candidate's wait for votes had grown as long as the stall, and nothing told it that the
suspect's vote would now suffice. And the fix of [bug 97](97-slow-backer-beside-a-suspect.md) remembered a suspect until there was a leader, which brought
[bug 91](91-candidate-backed-by-a-hung-voter.md) back once that suspect was trusted.

## Fix
A replica that is trusted tells its peers, and a candidate then cuts its wait short as it does for a peer that returns. A replica remembers which peer
voted as a suspect, and forgets that when the peer shows otherwise (`node/src/replica/timer.rs` and `quorum.rs`).
The trusted replica also stops following a stalled leader at once. An independent review found that it went on doing so for up to 6 s.

## Test
`an_election_beside_a_hung_voter_ends_once_the_untrusted_replica_is_vouched_for` and `a_former_untrusted_that_only_a_hung_voter_backs_gives_way` in
`node/tests/scenarios/slow_disks.rs`. Each elected no leader without its part of the fix.
`followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_vouched_for` in `giving_way.rs` fails without the last part.
