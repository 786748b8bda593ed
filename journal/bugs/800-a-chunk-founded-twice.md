# 800. After a recovery a chunk is founded twice, and its data reads as zeroes

## How it showed
An independent test of the operator's commands moved chunk 0 off a dead node and a drained one, grew the volume and wrote to it. It then lost the metadata, and recovered it from those two nodes.
The volume had its old size, and growing it again succeeded. After the next recovery, 3 to 5 of the 6 grown chunks read as zeroes.

## Cause
Confirmation counted a member once its *node* had stored a version of the present timeline. The drained node had destroyed its replica, so it had nothing with which to expose the old record.
The version also said nothing about the volume, since an unverified chunk is left out of node specs. The second recovery found two groups for each chunk, and took the one with a leader.

## Fix
`has_majority_stored` counts only replicas that their nodes report, and none while chunk 0 is unverified. The version must be one from after the verification.
Attach, resize, limits, deletion and snapshots all go through it. A recovery that finds two groups of one chunk refuses, and names the nodes of each.

It costs a wait: after a recovery a volume is unconfirmed until its chunk 0 has a leader. A deleted volume that comes back from one node needs `--force` to be deleted again.

## Test
`a_node_that_has_destroyed_its_replica_does_not_confirm_an_old_size` in `parvol/tests/returning_nodes`, and `a_recovery_does_not_choose_between_two_groups_of_one_chunk` in `manager/tests/repair/recoveries.rs`.
