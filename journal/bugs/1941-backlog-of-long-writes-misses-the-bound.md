# 1941. A backlog of long writes across a border can outlast the simulator's bound

**This bug is open.** No answer was wrong.

## How it showed
Seed 4000000000636, in the waived mode, at 3c4df2ce: `C7: waited in vain for answers with one node broken`. It was the one failure among 347 waived seeds that begin with a rollback.
The storm leaves writes of up to 4 MiB across a chunk border in flight, on sockets of 32 KiB with up to 2 ms of latency, in strict order with a window of 4. Both chunks have a leader again after 2.7 s,
and other requests are answered until 4.3 s. One leader then slows its writes to a follower's rate. After 10 s, 21 requests that overlap those writes still wait, although the gateway sees no stalled chunk.

## Cause
The seed was traced at 76a1f611, with a longer bound. Nothing stalls. In the 10.4 s without an answer to a client, the gateway completed some 670 commands with 119 MiB, and never paused for more than 0.35 s.
They belong to requests from five floods, which no client still waited for. The writes of a closed connection [go on](../../docs/nbd.md#closing-a-connection), and 48 of these crossed the border and overlapped, so they went one at a time.
The later requests had to follow them (C3), and were answered about 14 s after the wait began. The seed then kept every other promise.

## Fix
None was tried. The gateway could drop such writes if they have yet to be issued, as it does once a write stalls on a full disk. That changes what a closed connection leaves behind.

## Test
`known_issue_the_writes_of_a_client_that_has_gone_hold_up_the_next_one` in `sim/tests/scenarios/partial_faults.rs`. It needs no fault.
