# 1102. Forks that went unseen, or that a resync left in place

## How it showed
The model's first walks and search through [unnoticed restores](../ending-a-fork.md) found these. By reading, all are in 0.2.0.

| What happened | Cause | Fix |
|---|---|---|
| A resync dropped an answered write. | It lay after a hole, or was released, and no comparison looked there. | Both are compared. |
| A cross-chunk write got another write's bytes on one replica. | The follower had another branch's entry under the id of the resync's intent. | It releases that entry first. |
| A resync began after the fork. | A slot counted as unforked on the ack of a follower that had not been compared, on a resync from the losing branch, or on an ack that its sender had forgotten. | None of those counts. |
| A forked follower applied and released its own entries. | The leader told it what was committed before comparing. | It waits for the comparison. |
| No leader was elected. | A candidate that gave way did not tell a voter whose vote was on its way. | It tells all. |

## Cost
After a new leader or a restart, a follower's next resync begins at the last slot that every voter had, and no longer at its last resync.

## Test
The walks through forks and the search `fork`, which failed before each fix. `a_resync_does_not_drop_a_write_that_lies_after_a_hole` in `model/tests/scenarios/forks.rs` plays the first.
