# 1307. In the simulator, a chunk can stall beside one untrusted replica and a node that fails in part

**This bug is open.** It loses nothing.

## How it showed
The simulator, seeds 2667892000107 and 2667892000165 of 500 new ones, on 7134f085, once a wait of over 10 s was a failure.
In the first, a chunk has no leader although its owner is attached. In the second two nodes are full too, and `status` advises a trust.

## Cause
Not traced. Seeds 2621076000021, 3616774000062, 2737310000018, 2300000200110, 2300000200138 and 2300000200163 stalled alike on earlier commits, and pass on that one.

## Test
`known_issue_a_seed_stalls_beside_a_broken_node` in `sim/tests/seeds.rs`. A change of timing can hide the stall; a soak then finds another seed.
