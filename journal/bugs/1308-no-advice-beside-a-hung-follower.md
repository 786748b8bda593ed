# 1308. `status` gave no advice for an untrusted replica beside a hung follower

## How it showed
The simulator, seed 291. One replica was untrusted, another's disk hung, and the owner was still attaching, so it could not vouch. `status` said that the chunk could serve, and named no command.

## Cause
A group without another majority takes its stalled peers to be up, since they may only be slow. So the leader went on reporting the hung follower as in sync, and a trust is advised only for a chunk without a majority.

## Fix
A stalled follower that has stored none of its entries for 3 s is reported as stuck, and not as in sync (`Watchdog::is_hung`). Its next acknowledgement ends that. The group itself keeps trying it.
Leaving out every stalled follower would call a chunk unavailable that is served slowly.

The first fix only added the advice to the sentence about a node that is not catching up. That stays: without it seed 291 still failed, since the hung node is also full there, and the manager takes a full voter to vote.
In that case `status` still says that the chunk can serve.

## Tests
`a_hung_follower_is_not_reported_as_in_sync_although_the_leader_needs_it` in `node/tests/scenarios/partial_faults.rs`, and seed 291 of `the_fixed_seeds_keep_every_promise`.
