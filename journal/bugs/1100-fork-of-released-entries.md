# 1100. A chunk waits if each branch of a fork has released a command of its own

**This bug is fixed from level 3 on.** With [witnesses](../witnesses.md) one resume forks no log. The test is `two_lives_do_not_each_release_a_command_of_their_own` in `model/tests/scenarios/witnesses.rs`. The rest of this page is about 0.3.0.

## How it showed
It is what remains of [270](270-fork-with-commands-on-both-sides.md). About 6 in 10,000 of the model's walks with short logs stall on it, and none with the retention that ships, where it takes a node that is short of space or memory.

## Cause
Blocks do not say which of two branches wrote a range last, so only entries can be adopted. The chunk waits in the same way in three other cases:
the cluster is at level 1; the owner was resumed too, and used a number twice; or the fork is from before the term, whose leader has restarted since.

## What to do
From level 2 on, `status` names the node. Stop it, attach again, and start it. That gives up the writes which only it held.

## What would fix it
A replica could keep the first entries that some voter lacks until the owner has shown that it heard their answers. That needs room which a full node does not have.

## Test
`known_issue_a_chunk_waits_if_each_branch_has_released_a_command_of_its_own` in `model/tests/scenarios/roll_calls.rs`.
