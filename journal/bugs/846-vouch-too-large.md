# 846. The owner of a volume of 8 TB or more can fail to vouch

## How it showed
An independent test of replication found it in 0.2.0.
One node is down and another restarts, so that about 500 chunks of one volume stall. Most stay stalled, although the volume is attached.

## Cause
A query carried a copy of each node's testimony for each of up to 1,024 chunks, and a manager reads at most 32 KiB. The refusal ended the session ([bug 869](869-short-outage-ends-vouching.md)).

## Fix
Testimonies that differ only in their cookie's age are sent once, with the greatest age, which is the one that shows most. A query takes no further chunk once it has 200, and the rest go in the next.
Keeping only each node's latest testimony would be shorter, but answers can overtake each other, and a node that restarts forgets its evidence.

## Tests
`every_query_fits_in_a_request_although_all_chunks_of_the_largest_volume_stall` in `client/src/vouching.rs`, and `testing/cases/protocol/vouch-too-large.py`.
