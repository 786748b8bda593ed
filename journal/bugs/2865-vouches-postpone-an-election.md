# 2865. Repeated vouches put an election off for ever

## Who found it
The scenario `an_interrupted_copy_ends_at_a_few_kib_a_second` in the waived mode, once two late peers sufficed to stretch a node's timeouts ([2863](2863-overload-moves-leaders.md)).

## How it showed
A leader gave way on a slow link, and nobody stood for 155 s, until the link was fast again. The owner vouched twice a second throughout.

## Cause
Each vouch started the timer for the next pre-vote again, in order to end its back-off. Among late peers that timer takes over half a second, so it never ran out. A larger cluster that was short of processors could always have met this.

## Fix
The timer starts again only if it has backed off.

## Test
That scenario, in `node/tests/scenarios/slow_links.rs`.
