# 1275. Two candidates can depose each other for as long as their messages stay in step

## How it showed
The model's walks 6,000,000,877 and 6,000,000,932 found it. Two replicas win in turn, thousands of times, with no timeout between. Only the second still did when it was traced.

## Cause
The third voter took both rivals to be down, although their messages arrived. So it gave up on each as soon as it had voted for it, and backed the other.
A real node sends nothing to a peer that it takes to be down, so only the model could show this.

## Fix
A replica backs no pre-vote of one that is not up (`on_pre_vote`). The protocol thus no longer relies on its host to drop that reply. Nothing changes on the wire.

## Test
`a_voter_backs_no_replica_that_it_would_not_follow` in `model/tests/scenarios/stalled_peers.rs`.
