# 1322. After a restart, a trim could take room that it had not paid for

## How it showed
An independent test of the store suspected it from reading. A test of the store confirmed that a full one gains a leaf for each that the trim covers. No node was seen to stop.

## Cause
A trim above a snapshot pays nothing for a leaf that is hidden already. If that leaf has a page, only memory knew it. A trim that was accepted before a restart and applied after it hid every such leaf again.

## Fix
A leaf learns that whenever its page is read. A store that opens without room to hide them all again reads the pages that have one extent and no data.
A flag in the journal would need no reads, but would change the format.

## Cost
One read for each such leaf, at the start of a nearly full store.

## Test
`a_full_store_knows_after_a_restart_which_leaves_are_hidden` in `store/tests/store/full_layers.rs`.
