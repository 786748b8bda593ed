# 350. A new manager refused snapshots of a volume whose owner was running

## How it showed
An independent review took snapshots while managers were killed and recovered. Twice, just after a manager had started, `snapshot create` failed,
said that the running owner did not answer, and suggested detaching it. A nightly backup would have been skipped.

## Cause
To a manager that has just started, every owner is silent until its next report. Detaching allows for that, and snapshots did not. For the same reason,
a new manager gave up a snapshot that was still being taken.

## Fix
An owner counts as dead only after 4 s of silence. Until then a new request waits, and a snapshot that has begun is left alone.

## Test
The two in `manager/tests/snapshots.rs` fail without the fix.

## What else the review tried
It found no wrong byte. One client wrote and zeroed across chunk borders, and each snapshot had to equal the volume after some write between its request and its answer.
Meanwhile nodes were killed, paused, emptied and drained, gateways and managers were killed, and the metadata was lost and recovered, with and without TLS.
In seven runs of under a minute, it compared 90 snapshots, 84 clones and restores, some of them interrupted and repeated, 34,000 reads beside the writer, and three salvages.
The client had one write in flight, the stores were in memory, and the backups were in a directory.
