# 2541. At level 3, a duplicate with the node's address stopped the real node again

No release has this bug.

## How it showed
It was found by reading the code for [bug 2540](2540-duplicate-beside-a-node-that-has-not-joined.md).
A copy of a running node's disk, with the same `advertise` address, was not refused. The real node then exited with "another copy of this disk has taken over", as in [bug 885](885-duplicate-with-same-advertise.md).

## Cause
A starting node pings its own address, and took anything but a pong in the first message for "nobody is there".
From level 3, a node that has run before sends `KeptPosition` first, and one in the waived mode sends `NoticesResumes`.
The test of bug 885 passed, since its original was in its first run and, on a virtual machine, in the safe mode.

## Fix
The starting node reads until the pong.

## Test
`so_is_one_beside_a_node_that_has_restarted_in_either_mode` in `parvol/tests/disks/copies.rs`. It failed without the fix.
