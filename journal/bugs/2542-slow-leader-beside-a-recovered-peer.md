# 2542. A slow leader kept its chunks while a peer that had recovered still counted as slow

It lost nothing.

## How it showed
The audit's `hung-disks` failed with a wait of 10.1 s, where it allows 10 s. Node 1's disk had hung for the third time, and had recovered. Five seconds later node 2's disk fell to 1 MiB a second.
Node 2 kept its five chunks for 10 s, and requests took 3 to 10 s. It handed over 26 ms after node 1 had logged "no longer slower than its peers". The machine was overloaded, but that order shows that load was not the cause.

## Cause
A node is slow if most of the peers that it compares itself with do much better. `is_outdone` in `health/local.rs` counted only peers of the grade `Good`.
One that has recovered keeps the grade `Slow` for its hold-down, which doubles with each relapse up to 32 s. Among three nodes, one peer was then no majority.

## Fix
Every peer that is up counts, and its measurements decide. The chunks still go only to a peer of the grade `Good`.

## Test
`a_slow_leader_hands_over_beside_a_peer_that_has_only_just_recovered` in `node/tests/scenarios/slow_leaders.rs`. It failed without the fix.
