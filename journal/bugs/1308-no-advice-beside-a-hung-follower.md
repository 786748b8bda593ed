# 1308. `status` gave no advice for an untrusted replica beside a hung follower

## How it showed
The simulator, seed 291. One replica was untrusted, another's disk hung, and the owner was still attaching, so it could not vouch. `status` said that the chunk could serve, and named no command.

## Cause
The leader went on reporting the hung follower as in sync, and a trust was advised only for a chunk without a majority.

## Fix
The sentence about a node that is not catching up now gives the trust, if it has an untrusted replica. The leader's report is unchanged, so only the gateway's shows that the volume is stalled.

## Test
Seed 291 of `the_fixed_seeds_keep_every_promise`, which failed without it.
