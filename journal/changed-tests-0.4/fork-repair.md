# Tests that changed when the repair of forks was deleted

| Test | Change | Why |
|---|---|---|
| `one_branch_adopts_the_command_of_the_other`, `two_replicas_join_their_branches_without_the_third`, `two_replicas_that_overtake_each_other_end_alike`, `without_adoption_two_branches_with_writes_stall`, the expected failure of bug 1100 | Deleted | They tested the repair, or demanded one. |
| The model's scenarios in `roll_calls.rs`, `forks.rs` and `branches.rs` that ended in a repair; the walks from seed 7,000,000,000 and 8,000,000,000; the search `fork` | **Looser:** the chunk may wait, if a replica reports the fork. Any wrong answer still fails. Several scenarios demand that just the odd replica is set aside, and heal after its writes are discarded | A fork is not repaired. The walks lost their excused seeds and their allowance of 15 stalls. |
| `guards!` | Its run with a planted fault also plants `TrustOrdinaryElections` | That check would otherwise turn two wrong answers into stalls. |
| The model's check of a joined follower | Leaves out one that is set aside | It differs on purpose. |
| `the_next_owner_reads_the_writes_of_both_branches` | Demands the wait, and service after the discard, under a new name | The same. |
| The model's planted faults, and those with `NO_FORK_REPAIR` | Also plant `TrustOrdinaryElections` | As for `guards!`. |
| The two guards of `MergeAnyBranches` | The harm must show in the blocks, as a wrong order | The stale read came only after a repair. |
| The simulator's `keeps_rival_branches` | A replica that is set aside counts as a kept branch | It can no longer be compared. |
| `a_replica_that_froze_on_a_lost_branch…` | The operator discards that branch first | It is set aside. The resync that bug 300 was about is no longer reached here. |
| `long_walks.rs` | Three seeds that no longer stall are gone. Walk 4,500,000,237 newly stalls by bug 705, and moves here from `witnesses.rs`. The seed of bug 1822 became a direct scenario in `known_issues.rs` | Witnesses and marks have changed the course of each walk. |
