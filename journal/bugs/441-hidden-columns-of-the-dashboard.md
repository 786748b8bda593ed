# 441: The dashboard hid the last columns of its volumes

**How it showed.** In a picture for the manual, 1,400 pixels wide, `Data/s` was cut in half and `Snapshots` was out of sight.

**Cause.** The table had grown to twelve columns, and still shared its row with the events.

**Fix.** It has the whole row.

**Test.** `it_follows_a_failure_and_its_repair_under_load` in `parvol/tests/seeing/dashboard.rs` demands that the table does not scroll sideways.
