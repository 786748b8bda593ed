# 1805. A resync can store a snapshot's data twice if single sectors of it were overwritten with zeroes

**This bug is open.** It loses nothing.

## How it showed
An independent test of the fix of [bug 1701](1701-resync-stores-a-snapshot-again.md) wrote 512 bytes of zeroes into the middle of many blocks, between two snapshots, while a node was down. Two leaders then resynced another follower in turn.
That one used 211 MiB where its leader used 138, in every run. On a smaller node it filled and stayed behind. 0.2.0 does the same.

## Cause
By reading, `nonzero_parts_by_block` leaves out only the zeroes at a block's ends. The first leader has a hole in the middle, so the second finds the piece shadowed twice, and sends it as data.

## What a fix needs
Every zero sector would be left out before data is sent, within the limit on the parts of a piece. That has not been tried.

## Test
`testing/cases/store/resync-copies-zero-sectors-up.py`, an expected failure.
