# 721. A page of the index was given up during a passing outage

## How it showed
An independent test of the store suspected it from reading. Two new tests then lost 4 MiB of a replica to read errors that later ended.

## Cause
An unreadable page was given up once its leaf had 16,384 changes, which a log makes in seconds, or after 3,000 failed reads, which clients can cause as quickly. Nothing asked whether the whole disk was failing.

## Fix
Only the store's own retries count, one in 200 ms, and only while the disk can read either superblock at each. So a page is given up only after both copies have been bad sectors of a working disk for ten minutes.
Changes that pile up meanwhile hold writes back, and that wait counts as the disk's, so the node gives way as it does when its disk hangs.

## Cost
A node with two bad copies of one page under a busy log can be stalled for ten minutes, while its peers serve.

## Test
`changes_that_pile_up_on_an_unreadable_page_hold_writes_back_and_lose_nothing`, which replaces a test that demanded the early loss, and
`a_page_outlasts_any_number_of_failed_reads_and_any_outage_of_the_whole_disk`, in `store/tests/store/paging.rs`.
