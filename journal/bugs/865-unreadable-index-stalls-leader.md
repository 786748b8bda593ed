# 865. A leader whose disk fails only reads can stall writes for ten minutes

## How it showed
An independent test of the store found it in 0.2.0.
The leader's disk takes writes and fails reads, its index is not cached, and the load only writes. Writes stop for ten minutes, and `status` names no node.

## Cause
From reading the code: changes to unreadable leaves count as backlog (`paging.rs`) until no write is admitted. The store does not tell the node that its reads fail, so nothing moves the lead.

## Fix
The time for which unreadable pages hold writes back counts as a wait for the disk, so the node gives way as if its disk hung. It came with [721](721-index-page-given-up-in-an-outage.md).

## Tests
`testing/cases/store/unreadable-index-stalls-leader.py`, and `changes_that_pile_up_on_an_unreadable_page_hold_writes_back_and_lose_nothing` in `store/tests/store/paging.rs`.
