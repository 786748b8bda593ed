# 1780. A trim can get ENOSPC although no disk is full

## How it showed
One follower of a chunk is being resynced and the other dies, so writes wait. A trim or write-zeroes across a border overlaps part of such a write. After 20 s it gets `ENOSPC`, where C7 promises a wait. It has changed nothing.
The developer who fixed [bug 1581](1581-split-trim-lands-in-part.md) found it by slowing the resync in an independent tester's script. A second tester found it too, and saw a write that the trim covered get `EIO`. 0.2.0 is not affected.

## Cause
That fix took 20 s of refusals for full disks. A leader gave the same refusal while its only follower was being resynced.

## Fix
From level 2, a leader answers `Full` in place of `Busy` if no majority can store a command and some voter has refused it room or is log-only. Only those answers count towards the 20 s. In all else the two are treated alike.

## Cost
One new value in an answer. A trim behind a write that is held up in any other way waits, even if a full disk is the deeper cause.

## Tests
`a_trim_waits_behind_a_chunk_that_is_only_busy` in `client/tests/volume/stalls.rs`, with scripted nodes.
`testing/cases/clients/trim-refused-beside-a-resync.py` failed on real processes in 2 of 3 runs without the fix.
