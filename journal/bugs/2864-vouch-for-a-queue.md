# 2864. An owner vouched because a write had waited in a queue

## Who found it
The scenario `a_log_does_not_wait_behind_slowed_writes`, once gateways probed less ([2860](2860-gateway-takes-a-queue-for-a-loss.md)).

## How it showed
200 MiB of writes waited for disks of 40 MiB/s while the third replica came back untrusted. The owner vouched, which forced an election in a chunk that was committing all the time.

## Cause
A chunk counted as stalled if its oldest call was 3 s old. The scenario had passed only because an earlier needless probe had found the third node dead, so the owner never asked it.

## Fix
The 3 s count from when the call became the chunk's oldest.

## Test
That scenario, in `node/tests/scenarios/outrun_copies.rs`.
