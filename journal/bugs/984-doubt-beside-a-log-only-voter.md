# 984. A replica that is in doubt waits beside a log-only voter

**This bug is open.** It is fixed from level 3 on, by [marks on applied entries](../applied-marks.md). It remains for what is stored at level 2.
Nothing is left to try there: 0.3.0 may run on such a store at any time and apply entries without a mark, so no mark's absence could be believed. `parvol cluster upgrade` is the fix.

## How it showed
A review of the known bugs found it on the page of [bug 292](292-needless-divergence-beside-a-log-only-leader.md), and the model reproduces it. C is log-only. A crashes with an entry that only it has, and has applied a later one.
A vouched election of B and C drops that entry. Then B dies, and A returns. The owner vouches, C is elected, and nothing is served until B returns.
If B's disk is lost for good, the model's chunk never serves again, which breaks C1. A and C still hold the data between them.

## Cause
A cannot tell whether it has applied the dropped entry, so it joins only after a mend. That takes a leader's blocks, and C has none. A cannot lead, since its term history is older.

## What 0.3.0 did
A replica that waited for a mend joined without one if each dropped write or trim is harmless. These rules are now deleted.

| It is harmless if | Why that was needed |
|---|---|
| the stamps in its range are below its slot | The first form of this bug. |
| it is a write, and the stamps of the *data* in its range are below its slot | A trim stamps a whole MiB, so any later trim nearby kept the doubt. The model now has such stamps too. |
| it is a trim of at least 4 KiB, and all of its range still holds data with lower stamps | An applied trim leaves a hole. A shorter one is left out, since compaction may fill its hole with zeroes under an older stamp. |
| the leader's log overwrites its range before the next snapshot | No stamp can clear any other trim beside a later one. The owner retries it, and a log-only leader now sends its entries to such a follower. |

## What that left
- A dropped trim is short or covers a hole, lies in the same MiB as a later one, and has not been retried. So does a write whose stamp the store has raised.
- A mend has already brought later blocks when its leader is lost, as in one of 3,000 walks. Or an unfinished resync has brought blocks past the dropped slot.

These rules did not make the model's walks with many mends stall less. In two of three walks the store tells no stamps, and the dropped writes there are cancelled and not retried.
Joining all the same was rejected: after a real rollback, a reader would see a change that a takeover had shown to be absent.
A full fix needs the store to record exactly which slots it has applied, which is a new format.

## Tests
The tests that name this bug in `model/tests/scenarios/mending.rs` and `mending_when_full.rs`, of which `a_dropped_trim_that_was_not_retried_leaves_no_doubt` was the expected failure.
`at_level_3_no_crash_makes_a_replica_diverge` in `model/tests/proof.rs`, and `store/tests/store/marks.rs`. What remains at level 2 is `known_issue_below_level_3_a_dropped_write_leaves_a_doubt`.
