# 576. The model erased an entry of a host that was resumed with its memory

## How it showed
Walk 3000027577 of `make prove` ended with a host that lacked an entry.

## Cause
When such a host reopens its replica, the model erases the entries that it has made since the resume. That took along an older one, whose write and release were both queued in the snapshot.

## Fix
Queued writes count as made before. The invariant and the product are unchanged.

## Test
That seed, in `the_walks_that_once_failed_pass`.
