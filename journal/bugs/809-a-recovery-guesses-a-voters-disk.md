# 809. A recovery could give a voter's identity to an empty disk

## How it showed
An independent test of the operator's commands left it as a lead. A test of the manager then showed the assignment. No loss was shown on real processes.

## Cause
If only a replica's log named a member, the recovery took it to be on its node's present disk. On a new disk it was made again, empty, and `node trust` would have let it vote.

## Fix
Such a member gets no disk, so it is never made again. It counts as lost until its node reports it, which gives it that disk. If its node is down, it is replaced without `repair_wait`, which can cost a needless copy.

## Test
`a_voter_that_only_a_log_names_is_not_made_again_on_its_nodes_new_disk` in `manager/tests/repair/recoveries.rs`.
