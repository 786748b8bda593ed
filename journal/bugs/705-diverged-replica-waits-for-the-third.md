# 705. A replica that cannot be mended waits for the third voter

**This bug is open.** It is the price of the guard of [bug 700](700-sound-replica-erased.md).

## How it showed
The model's walk 3,000,000,071 found it. A disk is rolled back, and a vouched election drops a write that another replica has applied within its prefix.
That replica also has the only second copy of earlier writes, and the third voter is down or has no room for them. The chunk waits until that voter returns or gets room.
`parvol volume salvage` copies the leader's data meanwhile.

## Cause
A mend never takes a replica's applied prefix back, and a reset would leave those writes on one disk. 0.2.0 reset it, and served.
A replica also counts as such if it cannot tell: its prefix may have come from a leader whose term was never sealed (walk 6,000,000,630), or the leader has forgotten its term.
At level 1 the leader does not learn what it holds, and so waits in more cases, as it does for a follower that runs 0.2.0.

[Marks on applied entries](../applied-marks.md) do not help one that has really applied the write. They keep a crash in the middle of a resync from leading here.

A mend that ends at an earlier checkpoint was judged on paper, and rejected. Its first block takes back a write that the replica's saved state calls done.
If the leader's disk were then lost, that replica could answer the owner's retry without the data, or else could never serve. Both are worse than the wait.
A fix must switch blocks and state together, so the store would have to stage the blocks.

## An attempt that failed
The third voter usually lacks those writes because it never joined the new leader's term. That term is then not sealed, and the replica that has diverged may have all that the leader has.
In [a patch](../diverged-replica-leads.patch), the leader gives way at the owner's next vouch, and votes for that replica although its own log position is better.

The model's expected failure then served, and 40,000 walks lost nothing. But on real processes the chunk still stalled, in all five runs that reached this state.
In the one that was traced, the leader gave way twice a second and won again each time, and the other never stood. We did not find out why.
An exception to the rule for votes needs a proven gain, so the patch is not in the product. It would not help if the leader has served in its term, or the other's log is shorter.

## Test
`known_issue_one_that_has_really_diverged_waits_for_the_third_voter` in `model/tests/scenarios/mending.rs`.
A few walks of `make prove` end in this state, and `known_issue_walks_stall_beside_a_replica_that_has_really_diverged` in `long_walks.rs` repeats them. In each, the voter that is dead or full had been rolled back.
A walk may stall only if the disks show that such a replica really has the only second copy (C1), beside a full voter that was rolled back or reset (C9). The model then gives room, and demands every write back.
