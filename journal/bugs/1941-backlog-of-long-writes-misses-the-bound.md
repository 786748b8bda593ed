# 1941. A backlog of long writes across a border can outlast the simulator's bound

**This bug is open.** No answer was wrong.

## How it showed
Seed 4000000000636, in the waived mode, at 3c4df2ce: `C7: waited in vain for answers with one node broken`. It was the one failure among 347 waived seeds that begin with a rollback.
The storm leaves writes of up to 4 MiB across a chunk border in flight, on sockets of 32 KiB with up to 2 ms of latency, in strict order with a window of 4. Both chunks have a leader again after 2.7 s,
and other requests are answered until 4.3 s. One leader then slows its writes to a follower's rate. After 10 s, 21 requests that overlap those writes still wait, although the gateway sees no stalled chunk.

## Cause
Not traced, so it is not known whether the writes are only slow. The last resume was 1.7 s before the wait began, and was of the broken node.

## Test
None shows it today, and no fix was aimed at it. The seed stalls at 76a1f611, and has passed since later changes shifted its timing.
