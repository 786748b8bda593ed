# 2386. A resumed gateway's dead connections take 7 s each

## How it showed
In the simulator's fixed seed 281, and in two seeds of [bug 1703](1703-stalls-of-the-final-soak.md). A gateway is resumed from an image, which leaves its connections to several nodes dead.
A read waits 4 s on one of them, the leader changes, and it waits 7 s more on the next.

## Cause
A connection was timed from the first request that was sent on it.

## Fix
When a call's connection answers no ping although the path to its node works, the gateway pings its quiet connections to all the chunk's nodes. Each is timed from that ping.
Closing them all unasked would have been simpler, but a node reaches the owner as a witness only over an open one.

## Test
Fixed seed 281, which is no longer in `known-stalls.txt`.
