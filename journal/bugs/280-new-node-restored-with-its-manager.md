# 280. A new node that was restored together with the manager was trusted

## How it showed
It was written down as a limit of the fix of [260](260-new-node-restored-beside-a-stranger.md), and then reproduced. One machine runs the manager and B, and is snapshotted between B's
first replicas and its first pong. A and B commit a write. C never hears from B, but does from the manager. A is lost and the machine is restored. B then voted as a trusted,
empty replica, and the next owner read old data. C could have noticed, so C8 does not except this.

## Cause
Only the manager's memory said that it had confirmed B's first contact once already.

## Fix
A manager that finds that it has been set back confirms no node as new. C's [cookie](../evidence-of-a-restore.md) shows it that. C's own report may come too late, so
a pong to a new node carries C's testimony, and that node reports it together with its contact.

Letting no manager confirm a node on its own machine would have been shorter. But one death during the creation of a small cluster's first volume would then need an operator.

## Test
`nor_is_it_if_the_manager_is_restored_with_it` in `node/tests/scenarios/restored_machines.rs`, which reads old data with the planted fault `RelayNoTestimony`,
and `a_manager_that_has_been_set_back_confirms_no_new_node` in `manager/tests/set_backs.rs`.
