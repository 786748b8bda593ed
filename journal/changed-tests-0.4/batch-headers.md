# Tests that changed when batch headers got a second copy

| Test | Change | Why |
|---|---|---|
| `a_damaged_batch_header_costs_the_trust`, `a_journal_page_and_a_batch_header_that_keep_their_crcs…` | Damage both copies | One damaged copy no longer loses the append. |
| `is_paced` in the store's `writes.rs` | Its pages have no entry headers | It needs 32 pages in a batch, and only 16 of the rig's long headers now fit. Its counts and assertions are unchanged. |
