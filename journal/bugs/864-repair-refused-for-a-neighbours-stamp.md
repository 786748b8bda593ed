# 864. One bad block on a leader can stall its chunk while a node is down

## How it showed
An independent test of the store found it in 0.2.0.
One node is down, and the other follower needs a resync. The leader has a damaged block in a MiB that was partly trimmed meanwhile. The chunk answers nothing, and `node trust` does not help.

## Cause
From reading the code: a trim raises the stamp of its whole MiB. The resync waits for the block's repair, which asks for a source with that stamp (`replica/block_repair.rs`), and only the resync can bring the follower there.

## Fix
The index still has the checksums of the damaged blocks. The last two of a repair's six attempts ask any replica, however far behind, and take its bytes only if they match those (`store/src/copies.rs`).
That needs no new message. It cannot help [a piece that was partly overwritten](732-cut-piece-beside-a-follower-that-is-behind.md).

## What was rejected
Asking for the stamp of the damaged extent itself. Compaction fills the gap of a short trim with zeroes, and the new extent does not get that trim's stamp. A follower that had missed the trim would bring the old bytes back.

## Tests
`testing/cases/store/repair-refused-for-a-neighbours-stamp.py`, and `a_follower_that_is_behind_repairs_a_page_that_has_not_changed` and
`a_follower_that_is_behind_never_repairs_a_page_with_its_older_bytes` in `node/tests/scenarios/damage.rs`.
