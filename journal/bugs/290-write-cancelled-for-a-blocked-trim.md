# 290. A write was cancelled for a trim that another full chunk held up

## How it showed
In seed 20,003,936, a write waited although all three of its chunk's nodes had room again. The next chunk was still full.

## Cause
The write had stalled, and was cancelled because a later trim covered it. It then waits for that trim. The trim also overlapped a write across the border,
which could not be cancelled, since a read lay between the two.

The gateway did look for such a write, but only at the head of the line in which the trim waited at that moment. A claim remembers one obstacle at a time.

## Fix
The gateway follows everything that the trim may wait for. Overlapping ranges form one growing span, so that is one scan. Each cross-chunk write in it must be covered too,
and so must the writes that it waits for beyond the border (`Covers::choose`). This also replaces the exception for a full window.

Refusing whenever a cross-chunk write is in the way was rejected: a trim of the whole volume would no longer free two of those.
Zeroing only the write's own range would show a part of the trim (C4).

## Test
`nor_is_it_if_the_trim_has_yet_to_meet_what_holds_it_up` in `client/tests/volume/full.rs`, which failed before the fix.
