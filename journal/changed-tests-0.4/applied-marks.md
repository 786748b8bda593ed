# Tests that changed with the marks on applied entries

| Test | Change | Why |
|---|---|---|
| `known_issue_a_dropped_trim_that_was_not_retried_leaves_a_doubt` | Must pass, under a new name | Bug 984 is fixed. |
| The other tests of bug 984 in `mending.rs` and `mending_when_full.rs` | Renamed. They no longer ask for exact stamps | Stamps no longer decide. |
| `one_that_cannot_tell_whether…`, `the_only_second_copy_is_mended…`, `one_whose_mend_loses_its_leader…` | Run at level 2 | A crash makes a mend only there. `one_that_applied_a_dropped_write_before_its_crash_is_mended` is new, and mends at level 3. |
| `a_log_only_replica_that_was_sent_blocks…`, `a_mend_that_finds_no_room_is_cut_short` | **Looser at level 2:** A is mended before the loss of each disk is tried. The second test now runs at both levels | The rules about stamps are deleted. `known_issue_below_level_3_a_dropped_write_leaves_a_doubt` shows what that costs. |
| The expected failures in `long_walks.rs` | The same seeds, at level 2 | A mark is one more change on the model's disk, so each walk takes another course at level 3. The stalls are not gone: walks 3,000,001,248 and 3,000,005,193 met 705 there, and 3,000,005,550 met 1821. |
| `a_nearby_trim_casts_doubt_only…` in `replica/stamps.rs` | Deleted | So is its code. |
| `a_replica_that_has_missed_a_move_hears_the_new_member…` | Expects `DataShowing` in place of `Data` | That is the answer at level 3. |
