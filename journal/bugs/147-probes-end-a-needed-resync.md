# 147. Over a long round trip, a gateway's probes kept ending the resync that it waited for

## How it showed
With a round trip of 270 ms, a new leader that needed a resync before it could serve began it again every 1.2 s.

## Cause
Each probe made the follower check on its leader. The answer took longer than the 200 ms allowed, so the follower gave up the leader and the resync.

## Fix
A request does not wake a follower that is receiving a resync. Pings and the resync's own timeout still find a dead leader.

## Test
`a_copy_over_a_long_round_trip_reaches_its_full_window` in `node/tests/scenarios/slow_disks.rs`.
