# 1462. A damaged batch header, or last page of the journal, passes for a torn one

**This bug is open.** A fix was built, and is not merged.

## How it showed
The [review of the proofs](../review-of-proofs.md) found that this limit is a choice of format. A node crashes within about 20 ms of a write, and that write's header is damaged. Or both copies of its journal's last page are, and no batch follows.
If the only other holder is absent and no owner vouches, plain trust loses the write.

## Cause
Neither place has known contents, so a recovery cannot know that anything was written there.

## The attempt
[The patch](1462-twin-headers-and-end-marks.patch) writes each header to two blocks, and has each commit write an end mark where the next will begin. That is 4 KiB more for a batch and 8 KiB for a commit, with no further round trip. 0.2.0 should ignore both.
Damage to both copies of a header would still go unnoticed.

The store's tests passed, nine of them changed. But the patch shifts the timing and the use of space in every simulated run. Fixed seeds 28 and 1000000000041 then stalled beside a broken node, and seven scenarios of `untrusted_and_full.rs`, `standby.rs` and `snapshots.rs` failed.
Other changes were in the same build. A scenario of `giving_way.rs` stalled too. That was [bug 1401](1401-leader-gives-way-in-vain.md), whose fix has been taken out of the patch and merged.

## The second attempt
The store's tests passed again, and seven of the node's scenarios failed, all of which pass without the patch. The simulator was not run.

| Scenario | With the patch |
|---|---|
| Five of `untrusted_and_full.rs` | Their setup no longer leads to the stall that they are about. They need a new one. |
| `short_writes_do_not_starve_a_long_one_of_credit` | The long write waits 279 ms, and the limit is 250. |
| `a_rebuild_keeps_its_progress_while_snapshots_are_rotated` | Every pass resumes, but gains only 0.5 of the 3 MiB that it sends. The rest is probably in flight when the next deletion ends the pass. |

From reading, the end marks have a cost too. Power loss alone can tear a commit so that its pages land and its marks do not. Every chunk of that node is then marked, and plain trust no longer covers it.

## Tests
The two `known_issue_` tests in `store/tests/store/damage.rs`.
