# 1611. Two older copies and a third replica that is behind serve old data with no warning

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 3 is down while 1 and 2 take a write, and both are then restored. `status` says to start node 3. After that it says ok, and old data is served, although the manager knew both disks to be older copies.
If only node 2 is restored, the new data is served.

## Cause
`has_caught_up` takes any member that is not an older copy as a witness, even one that missed the writes (`cluster/older_disks.rs`).

## Fix
Two disks can be the only holders of a write, so two older copies among a chunk's nodes refuse it (`is_rolled_back`). A disk stops counting as an older copy only once *every* other member has reported since, and is none.
One witness was not enough: the first copy could be cleared before the second had reported. `status` does not say ok until it is cleared.

A leader's last list of members in sync could excuse a third that was current. That was rejected, since a silent member stays in that list for a whole `peer_timeout`.

## Cost
Two disks that are restored at once need `--accept-loss` even if the third had every write. An older copy that an owner has vouched for stays one until the absent member returns or is replaced.

## Tests
`a_replica_that_was_away_is_no_witness_for_two_older_copies` and `two_older_copies_are_refused_although_one_votes_before_the_other_reports` in `manager/tests/repair/older_disks.rs`.
