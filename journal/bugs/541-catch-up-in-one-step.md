# 541. A node's return held up the clients of its peers

## How it showed
`make failover` waited longer at a node's return than at its death.

## Cause
Its peers' leaders started to read all that it had missed in one step, up to the 16 MiB that a connection may queue. Checking and sending that kept their loops from clients.

## Fix
A step starts at most 1 MiB of such reads for each peer, and the groups that are left try again after a millisecond. Entries that are still in memory do not count.

A limit of 1 MiB on the reads *in flight* was tried first. It shortened the wait at a return from a death, a pause and a cut from 34, 33 and 122 ms to 18, 16 and 24, in one run each on tmpfs.
But it would hold a disk of 10 ms to 100 MiB/s, and a follower might never catch up.

## Test
`what_a_returning_follower_has_missed_is_read_a_little_in_each_step` in `node/tests/scenarios/bursts.rs`.
