# 154. An idle node with a slow clock kept losing all its peers

## How it showed
In one seed of 500, a cluster without faults never became quiet. One node reopened its replicas every few seconds.

## Cause
Its clock ran at under half the rate of its peers'. It pinged every 2 s by its own clock, and they closed its connections after 4 s by theirs. Even with equal clocks
there was no slack, since a pong may take 2 s and the next ping leaves up to 2 s later.

## Fix
The lease lasts 5 s. That is also how long a restore can go unnoticed (C8).

## Test
`an_idle_node_with_the_slowest_clock_keeps_its_connections` in `sim/tests/scenarios/`, which failed before the fix.
