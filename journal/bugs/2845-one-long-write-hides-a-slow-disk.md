# 2845. One long write hid a slow disk

## How it showed
A change of timing made `a_leader_whose_disk_has_a_high_latency_hands_over_within_a_second` fail in the waived mode. It had failed under 1 seed of 40 before that change, and did under 2 after it.

## Cause
A disk that moves 20 MiB a second is never slow, and that went by the best of the last four periods of 100 ms. This one took 20 ms for each operation, and moved about 10 MiB a second.
Now and then a period had about 1 MiB more, which lifted it just over the bound and hid the disk for 400 ms. Two such periods filled the second. The extra bytes are probably the store's own, which was not traced.

## Fix
The bound applies to the four periods together. The comparison with the peers still takes the best one, by all three measures.

## Test
That scenario, in `node/tests/scenarios/slow_leaders.rs`.
