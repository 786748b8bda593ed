# 43a. Smaller points of the store

## How it showed
An independent review argued these from the code and the documents.

1. A disk whose sync had failed was used again at the next boot.
2. A `capacity` below a store's size was ignored without a word, and its range was not documented.
3. A store that opened without room could load more of its index than `index_memory`.
4. A leaf could lose the mark that a damaged copy of its page had set.
5. Nothing proved that a killed node's write cannot land after its successor's.
6. Damage that the store meets in the background waits for a read or the scrub.

## Cause
1. Only the process's exit retired it. 2. A store never shrinks. 3. Opening evicted nothing. 4. A stale entry in the queue of changed leaves
cleared the mark. 5. No test could hold a write in flight.

## Fix
1. `parvol node run --retired-dir DIR`, which the systemd unit passes, notes the failure on another disk, and refuses that store until the note is deleted.
   Without the option, to start the node again is the operator's decision.
2. The node warns, and configuration.md gives the range.
3. Opening evicts what does not fit.
4. That queue has no stale entries ([20](20-restart-fills-a-store.md)).
5. It holds, and needed no change: the lock outlasts the process until its last write has ended.
6. This is no bug. The blocks stay marked or keep their checksums, so they are never returned, and the next read or pass of the scrub mends
   them, as it does damage that nothing has met yet. That is what C10 promises.

## Test
1. `a_disk_that_has_failed_is_refused_until_it_is_formatted_again`: without the note, the node started again.
2. `a_capacity_below_the_stores_size_is_pointed_out`: the log said nothing.
3. `a_store_that_opens_without_room_keeps_to_its_memory`: it took as much memory with a bound of 0 as with 64 MiB.
4. `a_leaf_whose_changes_are_gone_stays_marked_for_a_damaged_copy`: the mark was gone.
5. `a_killed_nodes_disk_stays_locked_while_one_of_its_writes_is_in_flight`, on a loop device over a frozen file system. It fails if the lock is on a descriptor of its own.
6. `compaction_does_not_launder_damage` and `two_bad_copies_of_a_page_are_damage_until_overwritten`, which passed before.
