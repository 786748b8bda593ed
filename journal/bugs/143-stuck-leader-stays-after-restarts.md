# 143. A leader that committed nothing resigned late or never

## How it showed
Four scenarios in which a leader's long messages are lost stalled for 12 s, or until they ended. This breaks C7.

## Cause
1. A peer counts as busy if a queue to it has moved between two pongs, and a leader then waits. The pongs that prove a new connection come microseconds apart, just as
   its socket fills. So each replacement of dead connections made the peer look busy.
2. A leader did not resign beside an untrusted voter. That state was rare, and now follows every restart.
3. A vouched replica still believed that it needed its stalled peers, so it kept electing the one whose paths were down.

## Fix
The queue is not sampled at a pong that was asked for as a proof. An untrusted voter counts as one that a successor can use, and a vouched replica counts itself.

## Test
`dead_connections_are_replaced_although_new_ones_work` and `a_leader_that_passes_every_check_and_commits_nothing_resigns` in `node/tests/scenarios/partial_faults.rs`;
`a_leader_that_commits_nothing_gives_way_although_a_voter_needs_a_copy` and `a_slow_leader_does_not_give_way_to_a_voter_whose_paths_are_down` in `giving_way.rs`.

## What did not work
Flushing the sockets right after a proof. The first two tests passed, but the third still stalled for 15 s and 24 s in two of eight seeds. With the fix, all four pass on all eight.
