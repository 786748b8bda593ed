# 540. Gateways' probes slowed the elections that they waited for

## How it showed
When a server that led 1,350 busy chunks was killed, their elections took 240 ms from the moment that a peer noticed. With the fix they took 100.
Each is one run, and the first was on a noisier machine.

## Cause
A gateway probed both followers of each waiting chunk every 2 ms. A follower holds a probe while it elects, so they piled up: 26 for each replica in 90 ms.
Each was tried again whenever its group advanced, and was served as a read in the end.

## Fix
A node that owes the answer to a probe gets no other for that chunk for 50 ms, unless its connection is lost.

## Test
`probes_do_not_pile_up_at_replicas_that_hold_them_during_an_election` in `client/tests/volume/failover.rs`. It counted 6,760 probes where it allows 520.
