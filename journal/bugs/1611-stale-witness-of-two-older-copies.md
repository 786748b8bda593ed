# 1611. Two older copies and a third replica that is behind serve old data with no warning

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 3 is down while 1 and 2 take a write, and both are then restored. `status` says to start node 3. After that it says ok, and old data is served, although the manager knew both disks to be older copies.
If only node 2 is restored, the new data is served.

## Cause
From reading the manager: `has_caught_up` takes any member that is not an older copy as a witness, even one that missed the writes (`cluster/older_disks.rs`).

## Suggested fix
Refuse the chunk when a majority of its members are older copies, or at least keep a warning. This has not been tried.

## Test
`known_issue_a_replica_that_was_away_is_a_witness_for_two_older_copies` in `manager/tests/repair/older_disks.rs`.
