# 640. The only replica with some answered writes was replaced as stuck

## How it showed
Seed 3151 of the simulator's unnoticed restores stalled for good, with three voters that agreed. Their leader refused the owner, since it lacked five writes that the owner had been promised.
No replica had those any more, so the next owner would have read old data.

## Cause
The chunk had forked as in [270](270-fork-with-commands-on-both-sides.md), and one follower alone held the first branch. The leader had found the fork, and rightly did not supersede that follower.
But it reported it as stuck. After `repair_wait` the manager named a successor, the leader removed the follower, and its node destroyed the replica.

It was rare because the simulator stops at such a fork after 20 s. This seed's `repair_wait` is 8 s, and a change of timing made it fork.

## Fix
A leader notes whether a forked peer has commands that it lacks. It neither promotes a successor to such a voter nor removes it, until a later comparison clears it or a later owner's fence is applied.
The seed now ends as bug 270, with both branches intact.

The voter stays while it is down, or a restart of its node would lose the writes. The price is that the replacement of one that is lost for good waits for the next attachment or leader.
Its successor holds a third copy meanwhile, but does not vote.

A move that ended before the fork was found still gave the branch up: [bug 708](708-only-holder-removed-unasked.md).

## Tests
`a_voter_on_a_rival_branch_is_replaced_only_once_a_later_owner_has_done_without_it` and `nor_is_it_removed_if_the_fork_is_found_after_its_successors_promotion` in `model/tests/scenarios/roll_calls.rs`.
