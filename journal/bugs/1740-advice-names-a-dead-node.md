# 1740. The advised trust of two older copies named a node that was down

An independent test of commit 1cc2feb6 found it. Two nodes started on older copies, and one died. `status` advised a trust of both, which was refused.

The advice listed every older copy. It now names those that run, or `volume salvage` if none does. A salvage needs enough nodes for its new volume.
An empty disk does not end the refusal, since the other two may both lack a write, but its node is no longer said to run on an older copy.

Test: `the_advised_trust_leaves_out_an_older_copy_that_has_died` and the next two in `manager/tests/repair/older_disks.rs`.
