# 135. An owner can vouch for a clone whose original still runs

**This bug is open.** It was found by reading, and then spelt out in the model.

## How it showed
Node B is cloned, and both copies run. The network is split: A reaches only the original, and C, the owner and the manager reach only the clone.
The owner vouches for the clone and C, and writes. A later owner that reaches A and the original reads the data from before that write.

## Cause
Each side sees a failure that C9 tells it to outlast. To C and the owner, A is dead and B has restarted. To A and the original, the machine of C and
the owner has died. No message passes between the sides, so no rule can serve both cases and refuse this one.

## Fix
Not fixed. Never start a copy of a node's disk while the node runs. Two copies that take turns are safe, because each start makes a suspect.

## Test
`known_issue_a_clone_that_runs_beside_its_original_across_a_partition_can_be_vouched_for` in `model/tests/scenarios/restores.rs`.
