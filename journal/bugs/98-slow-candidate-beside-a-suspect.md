# 98. A candidate with a very slow disk is ignored beside a suspect

**This bug is open.**

## How it showed
An independent review restarted three nodes, of which one was suspect and one or more took 5 s for each write. In about half of such runs no leader was
elected in 200 s, and some were watched for ten minutes, with or without the fixes of bugs 91 and 95.
With 1.5 s for each write, every election ended, in at most 79 s.

## Cause
An election beside a suspect needs all three votes. A slow node counts as stalled while it saves its term, and the others ignore a stalled
peer's request for votes if they have a majority without it. They count the suspect towards that majority (`note_quorum` in `node/src/replica.rs`).
The slow candidate ignores their polls meanwhile, and waits twice as long each time.

## Fix
Not fixed. The chunk is unavailable, and no data is lost.

## Test
`known_issue_a_slow_candidate_is_ignored_beside_a_suspect` in `node/tests/scenarios/slow_disks.rs` is expected to fail.
