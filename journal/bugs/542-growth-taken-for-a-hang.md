# 542. A node whose file was growing took its disk for slow

## How it showed
While 90 nodes on a crowded machine were given their volumes, they said 36 times that their disk was much slower than their peers'. Each then handed over all its chunks, and later took them back.
It was in no release.

## Cause
A disk that has ended no operation for 150 ms counts as hung. An allocation of up to 1 GiB is one operation, and a lightly loaded node may have no other.

## Fix
An allocation that is alone in flight is no such hang. `disk_timeout` still applies to it.

## Test
`a_leader_whose_file_takes_long_to_grow_is_not_slow` in `node/tests/scenarios/slow_leaders.rs`.
