# 723. Trims over a snapshot filled nodes, or stopped them for good

## How it showed
Two independent tests, of the store and of snapshots, trimmed a thin volume with a snapshot again and again. With one trim at a time, half-empty nodes became full.
With a thousand in flight, all three exited with "metadata has outgrown its reserve", and again at every start.

## Cause
Such a trim added a change to every leaf that any layer had in its range, also where an earlier trim had hidden everything. Nothing charged for those, so any number of trims passed against the same room.

## Fix
A trim skips the leaves in which a zero extent already covers it. For the others it takes room in the journal's reserve when it is accepted, and trims of the same leaves share that room. A resync's trims do the same.

## Cost
A trim over a snapshot waits if it would take more than a third of the reserve of a full store. Deleting the snapshot ends the wait.

## Test
`a_repeated_trim_over_a_snapshot_adds_nothing`, `a_trim_over_a_snapshot_pays_once_when_it_is_accepted` and
`random_writes_trims_and_snapshots_never_stop_a_full_store`, in `store/tests/store/full_layers.rs`.
