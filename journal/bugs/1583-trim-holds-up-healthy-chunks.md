# 1583. A trim that reaches a chunk without a majority holds up its healthy chunks

## How it showed
An independent tester stopped two of seven nodes, and sent a trim whose last sector lay in a chunk that they shared. After it had timed out, reads and writes of its range in the healthy chunks failed too.
With the owner killed, a read-only attachment could not read them either. Nothing is lost, and 0.2.0 is not affected.

## Cause
Since [bug 1152](1152-trim-lands-in-part.md), the healthy chunks hold intents that only the last chunk can decide.

## Fix
Each chunk must answer a probe, which takes a majority, before the first `PrepareZero`. Until then a timeout withdraws the trim, and there is no intent for a reader to wait for.
The chunks now also fail over together. An independent tester had seen a trim of 64 chunks take 8 s when the gateway could not reach one node, and that took 0.7 s afterwards.

## Cost
A trim across borders takes one more round trip, to all its chunks at once.
If a majority is lost after the probe, during the trim's own commits, its range still waits, as that of a cross-chunk write does (C7). Once the decision has been sent that cannot be avoided, since the silent chunk may have committed it.

## Tests
`a_trim_that_reaches_a_chunk_without_a_majority_leaves_nothing_in_its_healthy_chunks` and `a_trim_that_is_fenced_while_it_probes_sends_no_command` in `client/tests/volume/stalls.rs`.
