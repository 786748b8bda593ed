# 864. One bad block on a leader can stall its chunk while a node is down

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
One node is down, and the other follower needs a resync. The leader has a damaged block in a MiB that was partly trimmed meanwhile. The chunk answers nothing, and `node trust` does not help.

## Cause
From reading the code: a trim raises the stamp of its whole MiB. The resync waits for the block's repair, which asks for a source with that stamp (`replica/block_repair.rs`), and only the resync can bring the follower there.

## Fix
None yet. What could be tried: ask for the stamp of the damaged extent itself.

## Tests
`testing/cases/store/repair-refused-for-a-neighbours-stamp.py` is expected to fail.
