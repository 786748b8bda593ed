# Tests that changed when level 1 was deleted

| Test | Change | Why |
|---|---|---|
| `status_names_the_upgrade_for_a_chunk_that_elects_nobody_at_level_1`, `the_notes_on_epochs_are_stored_only_from_level_2`, `a_manager_that_lacks_a_parameter_is_asked_without_it`, `only_a_manager_of_level_1_is_sent_a_report_again…`, the model's `at_level_1_it_is_mended…` and `at_level_1_nothing_is_adopted…` | Deleted | The code that they tested is deleted. |
| `postgresql_keeps_every_commit_through_the_upgrade_from_the_first_release` | Deleted | The images of 0.1.0 and 0.2.0 show that their data opens, and the audit's `first-release` still runs 0.1.0. `first_level.rs` is new, and runs 0.3.0 at level 1 under today's manager. |
| The checker's tests of trims that are split at a border | Deleted, or made to demand a whole trim | The checker no longer has that mode. |
| The client's `a_covered_write_is_answered_only_after_its_own_chunks_part_of_the_trim` | Deleted | A trim no longer has parts that end by themselves. |
| The client's `a_stalled_chunk_waits_for_ever…`, `the_stalled_short_trims_of_a_caller…` | Their trim no longer crosses a border | They relied on its parts going their own ways. |
| The client's `a_cancelled_short_trim_and_the_write_under_it…` | The fenced trim across a border must now fail as *certain* | No chunk has decided it. |
| The store's `a_read_error_at_a_start_refuses_the_store…` | The case of 128 unreadable blocks no longer lets recovery skip bad sectors | A new store was at level 1, which refused such a run. Level 2 skips it on a node's last attempt and marks the loss, which `a_store_opens_past_a_long_run…` tests. |
| The manager's tests of a recovery | Inventories now list their peers' addresses, as real ones do | These tests fell to level 1 after the recovery without saying so. At level 2 a node whose address nobody knows counts as moved. |
| The model's walks and scenarios at level 1 | Run at level 2 | |
