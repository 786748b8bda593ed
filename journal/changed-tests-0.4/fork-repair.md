# Tests that changed when the repair of forks was deleted

| Test | Change | Why |
|---|---|---|
| `one_branch_adopts_the_command_of_the_other`, `two_replicas_join_their_branches_without_the_third`, `two_replicas_that_overtake_each_other_end_alike`, `without_adoption_two_branches_with_writes_stall`, the expected failure of bug 1100 | Deleted | They tested the repair, or demanded one. |
| The model's scenarios in `roll_calls.rs`, `forks.rs` and `branches.rs` that ended in a repair; the walks from seed 7,000,000,000 and 8,000,000,000; the search `fork` | **Looser:** the chunk may wait, if a replica reports the fork. Any wrong answer still fails. Several scenarios demand that just the odd replica is set aside, and heal after its writes are discarded | A fork is not repaired. The walks lost their excused seeds and their allowance of 15 stalls. |
| `guards!` | Its run with a planted fault also plants `TrustOrdinaryElections` | That check would otherwise turn two wrong answers into stalls. |
| The model's check of a joined follower | Leaves out one that is set aside | It differs on purpose. |
| `the_next_owner_reads_the_writes_of_both_branches` | Demands the wait, and service after the discard, under a new name | The same. |
