# 190. A node that was restored to the moment of its first replicas voted

## How it showed
By reading, and then in a scenario. A machine is snapshotted with its memory between its first assignment and its first pong. It is restored much later, while the other holder
of a write is dead. It votes as a trusted and empty replica, and the next owner reads old data.

## Cause
A new node has nothing to forget, so its first pong proves it without a reopening. It had no connection yet that the restore could break.

## Fix
A pong says whether the same run has pinged on an earlier connection. A node that takes itself for new then reopens as untrusted.
A peer that has restarted since, or never heard from the first life, cannot notice. That was [260](260-new-node-restored-beside-a-stranger.md).

## Test
`a_node_that_is_resumed_to_when_it_was_new_is_not_taken_for_new` in `node/tests/scenarios/restored_machines.rs`.
