# 981. A reader got old data from the original of a copied disk

## How it showed
C22 stated it as a limit, and a review of the design found that it needs no restored memory. B's disk is copied. A, B and a reader are cut off, and the owner vouches for the copy and C, and writes.
A and B still serve, C counts as lost, and the reader gets the old data with no error.

## Cause
The reader learnt of the vouch's floor only when a layout or a later leader happened to reach it.

## Fix
A leader marks an answer to which some voter has not agreed. The reader holds it until a manager, which first proves that it is active, has given the chunk's floor.
The floor is stored before the vouch is sent, so an answer at or above it misses no write. Any other is asked for again. One call serves all the reads that wait.

The mark reuses a flag that readers of 0.2.0 ignore, so it needs no new level. With a manager of 0.2.0, the floors come from its layout.

Only an upgraded leader marks its answer, so an independent test still got old data from nodes of 0.2.0.

## What it costs
While a voter is lost, each read also waits for a manager, and **with no manager it waits until one or the voter returns**. C12 promised otherwise, and the two promises cannot both hold:
to A, B and the reader, this partition is the same as the death of C and the managers. Owners and readers of snapshots need no manager, as before.

A lease would spare most calls, but would let time decide safety. Making the vouch wait for the readers would let a paused reader stop the writer.

## Tests
`a_reader_reads_nothing_from_the_original_of_a_clone_that_was_vouched_for` in `node/tests/scenarios/clones.rs`, which fails with the planted fault `ReaderAsksNoManager`.
The first test of `parvol/tests/readers.rs` took the manager and a leader away at once, and now takes away one and then the other.
