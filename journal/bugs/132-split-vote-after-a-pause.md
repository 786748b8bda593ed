# 132. A split vote left a paused leader's chunk without a leader for up to two seconds

## How it showed
On 30 nodes and an idle machine, `make scale` once took 2,022 ms to replace a paused node's leaders, against a target of 1,000 ms. Of 401 more pauses, nine took
1.5 to 2 s and the rest under 0.46 s. In each slow one whose logs were read, a single chunk of about 130 was late.

## Cause
The pre-votes of the two followers can cross, and both then stand in the same term. Each waited for the vote of the paused node. That wait had been doubled for each
earlier timeout, and noticing a pause takes up to two timeouts.

## Fix
A candidate that has seen a rival stand in its term, and can reach only one peer, waits 40 ms at most, because a rival gives no vote. While a second peer answers pings, it waits as before,
since that peer's disk may merely be slow. A learner counts as such a peer, so a chunk that is being moved also waits as before.

## Test
`a_leader_is_replaced_within_a_second_of_its_pause_although_the_vote_is_split` in `node/tests/scenarios/split_votes.rs`. Its worst round took 2.3 s before the fix and 0.7 s after it.
On 30 real nodes, the slowest of 216 pauses then took 452 ms. Without the fix, one of 216 took 1,567 ms in the same comparison, so the real runs alone are too few to prove it.

An independent review compared elections with and without this fix and that of bug 129, in 210 settings in virtual time. They had writes of up to 3 s, round trips of up to 260 ms, suspects,
cut links and a node that is paused again and again. With the fixes, only one setting was over a quarter slower on average, and about forty were that much faster.
Two kinds of setting take up to ten minutes with or without them. In both, disks take 1.5 s or more for a write. One kind adds a suspect and a round trip of 120 ms or more.
In the other, the only node with a fast disk is paused for 1 s of every 1.5 s.
