# 1780. A trim can get ENOSPC although no disk is full

**This bug is open.**

## How it shows
One follower of a chunk is being resynced and the other dies, so writes wait. A trim or write-zeroes across a border overlaps part of such a write. After 20 s it gets `ENOSPC`, where C7 promises a wait. It has changed nothing.
The developer who fixed [bug 1581](1581-split-trim-lands-in-part.md) found it by slowing the resync in an independent tester's script. 0.2.0 is not affected.

## Cause
That fix takes 20 s of refusals for full disks. A leader gives the same refusal while its only follower is being resynced.

## What a fix needs
A refusal of its own for lack of space, at level 2. It has not been tried.

## Tests
`known_issue_a_trim_is_refused_behind_a_chunk_that_is_only_busy` in `client/tests/volume/stalls.rs`, with scripted nodes.
`testing/cases/clients/trim-refused-beside-a-resync.py` showed it on real processes in 2 of 3 runs, so it is not in `make test`. Why the trim waited in the third is not known.
