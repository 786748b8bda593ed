# 1523. A trim across borders never ended if a leader changed meanwhile

## How it showed
The simulator, seed 1000000000054. It came with the fix of [bug 1152](1152-trim-lands-in-part.md), and was never released. A chunk had an idle leader, and its owner waited for good.

## Cause
An owner finds a leader by asking whether the chunk's first sector is written. The trim's intent covered that sector, so the new leader answered that it was busy. Only the owner could resolve the intent.
We first took it for [bug 1481](1481-restored-gateway-waits-in-a-seed.md), since this gateway had been restored too.

## Fix
A request that fetches no blocks waits for no intent. An intent counts as written, as it did for readers. It costs nothing.

## Tests
`a_trim_across_borders_ends_although_a_leader_changes` in `sim/tests/scenarios/restarts.rs`, and that seed, which is one of the fixed ones.
