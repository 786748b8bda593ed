# 2891. `status` gave no advice for an untrusted voter whose move had been called off

## How it showed
Fixed seed 340 of the simulator, at 1db733bf: "waited in vain for answers with one node broken". Nothing was lost. The faulty code is in 0.4.0 too, and a change of timing brought the seed to it.

A chunk was moving from node 1 to node 4. The manager called the move off, but the leader on node 2 had already promoted the new replica and removed the old voter. Node 2 was then lost,
and nodes 4 and 5 restarted while the owner was attaching, so nobody could vouch. That wait is allowed, if `status` names the nodes to trust. It named only node 5, and then said that the chunk was waiting for a leader to be elected.

## Cause
The manager looked for reports of a promotion only for the last member of the target. After a move is called off, that is the old voter again. So it judged the chunk by nodes 1, 2 and 5,
of which two were up and trusted, although the voters were on nodes 2, 4 and 5.

## Fix
If nothing else explains a chunk without a leader, and a replica reports the promotion of a member whose move was called off, the chunk is also judged by the voters that this move was to end with (`called_off_voters`).
`status` then names node 4, and so `node trust --without` covers it. The fix changes no message and no record.

The reports do not say which of two replicas in one term is ahead. So one that has missed the move's reversal can make `status` name a node whose trust is not needed, but only while the chunk has no leader.

## Tests
`a_chunk_whose_move_was_called_off_after_the_promotion_says_what_it_waits_for` in `manager/tests/health.rs`, and seed 340 of `the_fixed_seeds_keep_every_promise`.
