# Tests that changed with the fixes of bugs 1126, 1986 and 2140

| Test | Change | Why |
|---|---|---|
| `known_issue_the_chunk_stops_if_the_disk_and_the_metadata_have_forgotten_a_trust` | It must now pass, and gives its old failure with the fault `NamelessTrusts`. | The bug is fixed. |
| `trust_an_old_disk` | Split in two, with one more assertion: the returning replica must not serve its own branch. | New cases act between the halves. |
| The model's clone of a learner | It no longer calls a voter that is leaving before it is readmitted. | A node does not, and that hid bug 1986. |
| `no_majority_needs_two_disks_of_one_node` | The follower's disk stalls from the promotion until the kill. | It needs a promotion that is not committed, and reached that by a race, which it now lost in 3 of 16 runs. |
