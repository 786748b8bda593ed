# 724. Deleting a snapshot used up all space, and stopped nodes for good

## How it showed
An independent test of the store wrote one sector into each block of a thin volume's snapshot, and deleted the snapshot. Nodes that were 80% used filled up, exited, and could not start.

## Cause
A leaf with a cut piece could not be listed as changes, so each merged leaf took a page of 8 KiB where there had been none. A merge could spend the journal's reserve on those.

## Fix
A cut piece is listed as one put, followed by what lies between its parts (`index/inline.rs`), which needs no new record. A step is worked out before it is taken.
A full store takes only the steps that free as much as they need, and the others when it has room.

## Test
`a_merge_of_leaves_with_cut_pieces_needs_no_page` and `a_full_store_merges_the_leaves_that_free_space_and_the_others_when_it_has_room`, in `store/tests/store/full_layers.rs`.
