# 1065. With a long `peer_timeout`, a disk that returns after two were gone waits for an operator

**This bug is open.**

## How it showed
An independent test of the fix of bug 590 found it, and 0.2.0 has it too.
`peer_timeout` is 5 s or more. One node falls silent as another dies, both start on empty disks, and one's old disk returns. Its chunks wait, although the volume is attached.

## Cause
From reading the code: `has_served_since_loss` skips members that count as down, while the leader still lists them as in sync.

## Fix
None yet. What could be tried: demand a majority of voters that are live, and have been heard since the loss.

## Tests
`testing/cases/stress/silent-node-and-new-disk.py` is expected to fail.
