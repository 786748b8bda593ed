# 62. Under TLS, a manager that was a second behind with new connections was never reached

## How it showed
`strangers_at_every_door_keep_nobody_out` failed once with "timeout: connect", at a load of 120 on 32 cores.

## Cause
The second that a caller allows for connecting also covered the TLS handshake. A flood keeps up to 4,096 connections in the kernel's queue, and
each costs the manager about 140 µs, as it did at 161ab0e. With less than half a core it needs over a second to reach a newcomer, who gave up
just before and joined the back of the queue again.
Beside such a flood, with the manager paused for 70 ms of every 85, five commands of five failed that way at 161ab0e. With the fix all five took 2 to 3 s.

## Fix
Once TCP has connected, the handshake may take as long as an answer: 3 s. A paused manager now costs a new connection that long under TLS,
as it always did without. A manager that is further behind than that is still not reached.

## Test
`a_manager_that_is_slow_to_begin_each_handshake_is_reached` in `parvol/tests/security/crowds.rs`. Without the fix it fails with "timeout: connect".
