# 21. The index livelocked under a trim and reads, and compaction looped on an unreadable page

## How it showed
With a small cache, a long trim beside random reads left the leader reading its index for ever, and writes hung. Separately, a nearly
full store read an unreadable page of the index without a pause.

## Cause
A leaf that had been read waited to be written in a queue that was served only while few leaves were being read, clients' reads included. By its
turn it had been evicted, so it was read again and went to the back. Compaction started a sweep for the recorded waste of a leaf
that it could not read, and found none to set aside.

## Fix
That queue is served whatever is being read, and an evicted leaf leaves it for the queue of leaves that need a read. Only background reads count
towards the limit on them. The waste of an unreadable leaf does not count until it can be read, and a sweep starts only for waste made since the last one.

## Test
`store/tests/store/background.rs`: `a_trim_is_released_although_reads_load_its_leaves_first` never came to rest, and
`compaction_rests_while_the_page_of_a_leaf_with_waste_cannot_be_read` counted 128 reads of the page in 2 s.
