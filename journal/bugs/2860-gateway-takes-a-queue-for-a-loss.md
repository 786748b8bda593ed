# 2860. A gateway took a queue for a loss

## Who found it
An independent test of the system's limits.

## How it showed
100 volumes wrote at three quarters of the rate that three nodes could carry, and the nodes paused for a second. The rate then stayed a third lower or worse, and requests waited up to 28 s. A write cost 21 to 39 KiB on the network in place of 13.

## Cause
A short write had three quick copies, for each of which the leader sent its entry again. After 0.2 s a chunk's followers were probed in ever more rounds, and each probe made a follower check on its leader. After 1 s came more copies, and checks of the path on new connections.
All of that grew with the wait, and lengthened it. One node answered 28,000 probes in a second in which it committed 167 writes. The timeouts stretched only among eight nodes or more, and only for late pongs.

## Fix
Quick copies have a budget that only prompt answers fill. Every other remedy waits for a multiple of what the latest calls have taken. [overload.md](../overload.md) has the measurements and the price.

## Test
`client/tests/volume/queues.rs`.
