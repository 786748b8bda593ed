# 356. A full follower that has missed only trims never ends its resync

## How it showed
Two followers have no spare room and no memory for their index, and take a flood of trims. All three nodes restart while one is still behind. That one stayed in its resync, and the next owner waited.
It happened at 2 of 14 timings, and lost nothing.

## Cause
Stamps are coarse: those of zeroed ranges are rounded to 1 MiB once there are many. So the leader also sent unchanged data that lay beside the trims, here two writes of 512 B.
The follower had no room even to overwrite them, and `has_missed_only_trims`, which assumes that no data is needed, forbade cutting the resync short.

## Fix
If the follower's unforked prefix includes the chunk's last write, a probe for room also carries the hash of its range. A follower without room reads that range, and if the hashes match
it acknowledges the range and stores only the stamps of its zeroes. A follower that has missed a write, or a trim of under 16 KiB, still needs room.
So does one whose last writes an absent voter lacks, since nothing then shows that they are on the leader's branch.

## What did not work
- **The first guess,** from reading alone, blamed the follower's list of its own changes ([383](383-resync-leaves-a-forked-write.md)), which is coarse with a cold index. A trace showed that list to be empty.
- **Letting such an overwrite use the last part of the headroom.** The follower's room was exactly zero.
- **Stamping every run of zeroes.** An independent review noted that a short one within written data splits an extent, which takes room. Those are left alone.
- **Comparing stamps instead of bytes** was rejected on paper. Compaction fills a short trim's gap with zeroes and keeps the older stamp, so equal stamps do not prove equal bytes.

## Test
In `node/tests/scenarios/compared_pieces.rs` a follower misses more trims than the log keeps, and returns with a reserve so large that it has no spare room.
- `a_full_follower_whose_bytes_are_equal_ends_its_resync_without_room` fails if no hash is taken to match.
- `a_full_follower_whose_bytes_differ_stays_behind_until_it_has_room` also misses a short trim. If every hash is taken to match, its resync ends, and the replicas differ afterwards.

The test in `node/src/resync/sink.rs` checks the stamps that the follower gives to its zeroes, and fails if it stores none. A scenario could not, since its zeroes had been stamped by the resync's trims already.

The first test was `followers_without_any_spare_room_keep_up_with_a_leader_that_has_room`. An independent review found that a longer saved state had shifted its timing, so that it never reached the comparison.
A follower that misses only trims of unwritten space does not reach it either, since those leave no stamp.
