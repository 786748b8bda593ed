# 98. A candidate with a very slow disk is ignored beside a suspect

## How it showed
An independent review restarted three nodes, of which one was suspect and one or more took 5 s for each write. In about half of such runs no leader was
elected in 200 s, and some were watched for ten minutes, with or without the fixes of bugs 91 and 95.
With 1.5 s for each write, every election ended, in at most 79 s.

## Cause
An election beside a suspect needs all three votes. A slow node counts as stalled while it saves its term, and the others ignore a stalled
peer's request for votes if they have a majority without it. They counted the suspect towards that majority.
The slow candidate ignored their polls meanwhile, and waited twice as long each time.

## Fix
A suspect no longer counts itself, and a leader no longer counts a suspect follower. A follower cannot tell which peers are suspect, so it goes by the outcome
(`node/src/health/quorum.rs`). After 3 s and two writes of its own disk without a leader, it listens to stalled peers too. If it then follows one, it tries
again without it as soon as a sound peer polls, or after twice that time.

## Test
In `node/tests/scenarios/slow_disks.rs`, `a_slow_candidate_is_elected_beside_an_untrusted_replica` elected no leader without the fix, and neither did about half of the cases with writes
of 5 s or more in `an_election_beside_an_untrusted_replica_ends_whichever_disks_are_slow`.

## What did not work
Counting the time without a leader while a peer was absent left two followers with a hung leader after they had found each other
(`followers_replace_a_hung_leader_as_soon_as_they_reach_each_other`). Starting the count again whenever both peers were stalled let it never end
(`the_elections_of_several_chunks_end_beside_a_slow_untrusted`).
