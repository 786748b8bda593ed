# 845. One hung disk and one restart stop a chunk's writes

## How it showed
An independent test of replication found it in 0.2.0.
One follower's disk hangs, and the other follower restarts. Reads are answered and writes wait, while `status` says that the chunk can serve.

## Cause
The gateway vouched only for a chunk that had answered nothing for 1 s. A node with a hung disk confirms reads from memory, so reads and health checks were answered. And no follower is probed while the leader answers,
so the gateway never heard that one was untrusted.

## Fix
A chunk also counts as stalled once any of its requests has waited for 3 s, whatever else it answers. Its replicas are then asked for their identities with no earlier sign of distrust.
It is 3 s and not 1 s because a vouch costs an election, and one long write beside a replica that is catching up should not cause that.

A chunk whose writes wait for another reason, such as space, is now sent one small request for each replica twice a second.

## Tests
`answered_reads_do_not_keep_the_owner_from_vouching_for_a_write_that_waits` in `node/tests/scenarios/vouches.rs`, and `testing/cases/protocol/reads-keep-vouch-away.py`.
