# 1310. A log-only replica can begin a mend that never ends

**This bug is open.**

## How it showed
An independent test of the mend found it, in 6 of 8 runs. 0.2.0 served in 8 of 8, so it came with the mend. It loses nothing.
One follower is full and log-only. The leader crashes with a write that nobody got, after a later trim was answered, and the other follower restarts. No read is answered, although the owner is attached.
The `node trust` that `status` advises does not end it. The old leader's return does.

## Cause
By reading, a replica that is being mended refuses in `consent_to_skip_blocks`, and has no room for the blocks.

## Fix
None yet. What could be tried: let a log-only replica end its mend with a checkpoint and no blocks.

## Test
None yet. That of bug 1034 is the nearest.
