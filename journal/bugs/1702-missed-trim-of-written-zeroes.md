# 1702. A follower that misses a trim of written zeroes can keep their space

**This bug is open.** It loses nothing, and every read is right.

## How it showed
An independent test of the store found it on real processes, in 2 of 2 runs, and in 0.2.0 too. After a trim of 100 MiB of written zeroes, the follower that had been down used 102 MiB, and the other 3 MiB.

## Cause
The leader had got those zeroes by a resync, which leaves holes. A trim of a hole leaves no stamp (`Effect::Zero` in `node/src/replica/effects.rs`), so the leader's resync skips that range.

## What a fix needs
Every trim could leave a stamp. But a full store would then spend journal on trims that free nothing (C11), and the discard of a whole volume would have resyncs search all of it. That has not been tried.

## Test
`known_issue_a_follower_that_misses_a_trim_of_written_zeroes_keeps_their_space` in `node/tests/scenarios/written_zeroes.rs`.
