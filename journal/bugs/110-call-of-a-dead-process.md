# 110. The simulator completed a call for a process that had died

## How it showed
Seed 659630000495, at 067fbbf, failed with "cannot return to a trust id". A node was started twice on one image. A peer heard the second process and
restarted. It then got the hello of the first, which had been dead for over a second, and so took the second for an old copy. The fault was the test's.

## Cause
The virtual network sends a connection's first bytes right behind its opening, and went on retransmitting both after the process had died. A kernel
gives up an unfinished handshake when the socket is closed, and a connection that was finished does not reach the peer's next process.

## Fix
When a node's process ends, the simulator drops its calls that have yet to reach their peers. Connections that were made still deliver what was sent.

## Test
`a_call_that_a_dead_process_never_completed_does_not_stop_its_successor` in `sim/tests/scenarios/`.
