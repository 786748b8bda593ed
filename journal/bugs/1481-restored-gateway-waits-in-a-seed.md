# 1481. In the simulator, a gateway that was resumed from a snapshot of its memory can leave a write unanswered

**This bug is open.** No loss or wrong answer was seen.

## How it showed
A soak after the fix of [1307](1307-seeds-that-stall-beside-a-broken-node.md): seed 2938789000250, one of about 280 new ones.
A gateway is restored with its memory at 47.9 s, and its chunk gets a new leader at 48.5 s. Many of its requests are then answered, but 90 still wait 10 s later, the oldest a write.
The chunk's three nodes are up and idle, and `status` reports nothing about the chunk.

## Cause
Not traced.

## Test
`known_issue_a_seed_stalls_after_a_gateway_is_restored` in `sim/tests/seeds.rs`. A change of timing can hide the stall.
