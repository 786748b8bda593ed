# Tests that relayed handovers affect

| Test | Change | Reason |
|---|---|---|
| `a_watermark_never_goes_back_and_outlasts_the_manager`, in `manager/tests/owners.rs` | The epoch that must be ignored is 16,385 ahead, and not 1 | Ignoring the next epoch was bug 1962. A new test has both sides of the bound |
| `status_names_a_leader_that_falls_short_until_its_loss_is_accepted`, there | The leader asks twice, a second apart, and `status` must be ok after the first | One question can be older than the watermark, which gave a false advice to accept a loss (bug 2240) |
| `what_a_killed_gateway_was_promised_is_handed_on…`, in `parvol/tests/mount/restart.rs` | It also runs with no manager | That case was not covered |
| Case 1962 | It is no longer an expected failure | The bug is fixed |
