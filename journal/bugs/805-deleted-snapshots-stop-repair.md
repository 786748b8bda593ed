# 805. Deleting snapshots of many volumes stops all repair

## How it showed
An independent test of the operator's commands deleted one snapshot of each of 80 volumes that had 256. They stayed `deleting`, a dead node's replicas were never rebuilt, and the manager logged nothing.

## Cause
`settle_snapshots` bounded its changes by number, and each holds a volume's whole list. The store refused the transaction, the planner dropped the error, and the next round made the same one, ahead of all repair.

## Fix
That step is also bounded by its encoded size. The planner's other steps store records of a few hundred bytes. The planner logs each new reason for which a plan was not stored.

## Test
`the_snapshots_of_many_volumes_are_settled_in_transactions_that_fit` in `manager/tests/snapshots.rs`.
