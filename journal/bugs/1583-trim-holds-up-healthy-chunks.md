# 1583. A trim that reaches a chunk without a majority holds up its healthy chunks

**This bug is open.**

## How it shows
An independent tester stopped two of seven nodes, and sent a trim whose last sector lay in a chunk that they shared. After it had timed out, reads and writes of its range in the healthy chunks failed too.
With the owner killed, a read-only attachment could not read them either. Nothing is lost, and 0.2.0 is not affected.

## Cause
Since [bug 1152](1152-trim-lands-in-part.md), the healthy chunks hold intents that only the last chunk can decide.

## What a fix needs
If each chunk had to answer a probe before the first `PrepareZero`, a timeout could withdraw the trim and leave no intent. That would not help if the majority is lost during the trim. It has not been tried.

## Test
`known_issue_a_trim_that_has_timed_out_holds_up_its_healthy_chunks` in `client/tests/volume/stalls.rs`.
