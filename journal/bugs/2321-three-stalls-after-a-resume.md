# 2321. Three stalls after a resume that nobody noticed

## How it showed
About 1 in 3,000 of the model's first walks with [pledges](../pledges.md) stalled. None lost anything, and none of the causes needs a pledge.

| Walk | Cause | Fix |
|---|---|---|
| 9000251496 | A follower had agreed to the losing life's entry, and got the winner by a resync. It refused every later chain. That stalled the chunk once the owner was no witness. | It leaves the term, as it does when it is sent such a rival. |
| 9000273782 | Both voters held an entry that the merge skips. The second vote always came after the merge, so that voter refused each term history, and the owner was only a stand-in. | The candidate merges again with the late vote. If the result is the same, it asks again. |
| 9000271469 | A follower was resumed while it was still joining, when no comparison is made. The leader credited it with entries that it had forgotten, and never sent them again. | After a loss of messages, such a follower's first ack replaces the earlier ones. |

## Test
The walks needed pledges, which are gone. In the order of the table, the model's `scenarios/witnesses.rs` has `a_follower_that_was_outvoted_leaves_the_term`, `a_candidate_merges_again_with_a_late_vote`
and `a_follower_that_is_resumed_while_it_joins_is_sent_its_entries_again`. Their planted faults are `StayOutvoted`, `IgnoreLateVotes` and `KeepAcksOfJoining`.
