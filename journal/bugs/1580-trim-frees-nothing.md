# 1580. On a full cluster, the trim that would make room waited for a stalled write

## How it showed
An independent tester filled a cluster until a write waited, and sent a trim of several chunks that ended inside that write. Neither was answered, nor were reads of the trim's other chunks.
A trim of the whole volume did the same if a read waited for the write. 0.2.0 is not affected.

## Cause
Since [bug 1152](1152-trim-lands-in-part.md), a trim began only when it was clear in all its chunks. The write could not be cancelled, and needed the room that the trim would make.

## Fix
At first the gateway split such a trim, which let it land in part: [bug 1581](1581-split-trim-lands-in-part.md). It now refuses the trim as a whole, so that reads and other trims of its range go on.

## Cost
That trim frees nothing, and waits up to 20 s for its `ENOSPC`. The client must trim a range that the stalled write does not hold up.

## Test
`a_trim_behind_a_stalled_write_that_stays_is_refused_so_that_others_can_make_room` in `client/tests/volume/full.rs`.
