# 2820. A growth passed a group's cut

## Who found it
An independent test of the operator's tools.

## How it showed
The owner of `db` had placed its cut, and that of `wal` was late by under 0.4 s. `db` grew, a write to the new chunk was answered, and then a write was sent to `wal`. The group had the second write without the first, in 10 of 10 tries.

## Cause
A cut held back the chunks that existed when it was placed. For one volume that is enough, since a write to a later chunk is simply not in the snapshot. In a group, no later write may be answered until all cuts are placed.

## Fix
Until it is admitted, a cut grows with the volume, and the snapshot gets the new size. Taking the cut away and placing it again would be safe too, but the manager may have admitted the other owners by then, and the group would fail.

## Test
`it_holds_back_writes_to_chunks_that_are_added_meanwhile` in `client/tests/volume/cuts.rs`.
