# 1121. A snapshot that a resumed gateway froze in two lives was called ready

## How it showed
A review read it. A gateway freezes chunk 0, and has a later write to it answered. It is resumed from an image of its memory that is older than the snapshot, writes to chunk 1, hears of the snapshot again, and freezes chunk 1.
Chunk 0 then shows it that it was restored, and it stops. The snapshot holds the second write and lacks the first, against C21.

## Cause
When an owner was gone, the manager kept its snapshot if every chunk had it. That was meant for an outcome which had been reported to metadata that was then lost.

## Fix
That rule is deleted: only the owner's report makes a snapshot ready. One life cannot report what two have frozen, since the chunk of a forgotten freeze stops it.
The rule was no longer needed, because `snapshot create` succeeds only once a majority of chunk 0 has stored the outcome.

## Cost
A snapshot fails if its owner dies between its last freeze and its report.

## Test
`a_snapshot_that_no_owner_has_reported_is_given_up_although_every_chunk_has_it` in `manager/tests/snapshots.rs` found it ready without the fix. The gateway's two lives were not run.
