# 2140. A copy of a disk was readmitted on a round from before the voters had met it

Fixed from level 3 on.

## How it showed
By reading, with [bug 1986](1986-clone-of-a-learner.md), and then in the model. A copy of B's disk reaches the leader A, and C confirms the round of its readmission. The copy holds the permission back until it has met C.
Meanwhile C and the original elect, and acknowledge a write. The copy then meets C, takes the old permission, and is a trusted majority with A that lacks the write.

## Cause
The round shows that no later term exists, which stays true only once the original can help nobody to win. The two steps were in the wrong order.

## Fix
The leader begins the round only once the other voters have told it that they have stored the replica's trust id. It asks with a ping, once for each pair of nodes.

## Test
`a_clone_is_not_readmitted_on_a_round_from_before_the_voters_had_met_it` in the model, which gives a stale read with the fault `ReadmitUnknownCopy`. It has not been shown on the node's code.
