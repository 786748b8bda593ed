# 1201. A gateway's own repeats put off the end of a dead connection

## How it showed
The simulator found it in seed 666, once a wait of over 10 s failed a run. A node had been resumed from memory, which left one of a gateway's connections silent while the others worked.
Every chunk was healthy, and four writes waited for over 10 s. The gateway is meant to replace such a connection after 7 s.

## Cause
A send queue that has shrunk counts as progress, so that a slow link is kept. The gateway looked at the queue after one call had added its repeat, and before the socket had been offered that.
If the repeat was the one that filled the socket, the next look found a shorter queue, and the 7 s began again.

## Fix
The gateway flushes before it looks at the queue of an overdue call.

## Test
`repeats_that_fill_the_socket_do_not_prolong_a_dead_connection` in `sim/tests/scenarios/partial_faults.rs`, which failed with six writes. It has not been shown on real processes.

## Cost
None for a call that is answered within a second.
