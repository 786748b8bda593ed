# 1580. On a full cluster, the trim that would make room waited for a stalled write

## How it showed
An independent tester filled a cluster until a write waited, and sent a trim of several chunks that ended inside that write. Neither was answered, nor were reads of the trim's other chunks.
A trim of the whole volume did the same if a read waited for the write. 0.2.0 is not affected.

## Cause
Since [bug 1152](1152-trim-lands-in-part.md), a trim began only when it was clear in all its chunks. The write could not be cancelled, and needed the room that the trim would make.

## Fix
When a stalled write cannot be cancelled, the gateway splits each trim that waits for it and could free space in another chunk. Its pieces then go their own ways, as at level 1.

## Cost
Such a trim is atomic only within each chunk, which is [bug 1581](1581-split-trim-lands-in-part.md).

## Tests
`a_trim_behind_a_stalled_write_that_stays_makes_room_in_its_other_chunks` and `a_trim_that_would_make_no_room_is_not_split` in `client/tests/volume/full.rs`.
