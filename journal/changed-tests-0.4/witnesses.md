# Tests that changed with witnesses

| Test | Change | Reason |
|---|---|---|
| The model's `known_issue_` tests of bugs 1100, 1101 and 1104 | Replaced by `scenarios/witnesses.rs` and `tests/witnesses.rs` | The bugs are fixed. Each new one fails with `SendWithoutWitnesses` planted. |
| `known_issue_a_replica_with_a_snapshot_in_another_slot_is_erased` | Replaced by `a_resumed_leader_freezes_no_snapshot_twice` | Bug 1103 is fixed. |
| `known_issue_a_reader_reads_old_data_before_an_idle_owner_has_checked_the_chunk` | Must now pass, under a new name | Case 1 of bug 983 is fixed. |
| The three other `known_issue_` scenarios of bug 983 | Renamed | They show the limits of C8, in which the owner is resumed too. |
| `a_replica_that_froze_on_a_lost_branch…`, the two `without_challenges_…`, `a_reader_that_waits_for_the_third_voter…` | Run at level 2 | They test what only that level does. `a_restored_leader_that_loses_power…` and `a_restored_candidate…` run at both levels. |
| `the_next_owner_reads_the_writes_of_both_branches`, and three planted tests of `roll_calls.rs` | Also plant `SendWithoutWitnesses` | They test rules that now stand behind the witnesses. |
| Set-ups that cut the leader off from the gateway to lose an answer | Cut once a follower holds the entry | Beside a lost voter, the gateway must first be a witness. |
| Two scenarios of `replaced_disk.rs` | Wait until the new disk holds its promotion too | The leader's log has that entry a round trip before it may leave. |
| `plain_trust_does_not_cover_a_replica_that_dropped_a_damaged_write` | The manager says that the owner is gone | Its gateway is idle and reaches no manager, and one voter is down. |
| `a_restored_leader_that_fills_its_slots_again…` | Resets the gateway's dead connections and waits a minute before its last check | That check needs the first leader back, which the gateway may have had replaced. |
| The hostile owner; the scenarios' manager | Echoes; has the owner check a chunk that waits for it | As the real ones do. |
| `a_reader_reads_nothing_from_the_original…` and its planted twin | Also run in the waived mode | In the safe mode the floor is no longer the only guard. |
| `a_rebuild_keeps_its_progress_while_snapshots_are_rotated` | The leader sets the pace, and not the link. It runs under four seeds. The slow link is an expected failure | It passed only if the other follower happened to need a resync too (bug 1940). |
| `a_cluster_with_a_full_node_serves_after_it_has_lost_power…` | Its four rounds with shorter writes are an expected failure | One of them stalls, under some seeds also without witnesses (bug 1920). |
| The simulator's count of copies | No longer excuses a replica that is emptied where memory is restored | No log forks there. |
| In `sim/tests/rollbacks.rs`: `an_answer_that_comes_after_the_vouch…`, `a_replica_that_applied_a_dropped_write…`, `a_vouched_leader_outranks…`, `no_replica_is_erased…` | Their mistakes are planted in the waived mode. The first three must pass in both | They need a write or an election beside a lost voter that the owner does not hear of. |
| There too: `a_leader_that_no_peer_saw_restored…`, `restores_that_a_peer_does_not_notice…`, `a_resync_replaces…`, and the two of a forgotten fence; `a_deposed_leader_that_asks_nobody_is_caught` | Also plant the absence of witnesses | Their rules now stand behind the witnesses. |
| The consensus crate's interleavings | Waive the wait for witnesses | They have no owner, and resume no host. |
| `short_writes_do_not_starve_a_long_one_of_credit` | Its half with all replicas up is an expected failure | It failed under two of four seeds before, and now under all (bug 1921). |
| The expected failure of bug 1703 | Plays six of its seeds, and not one | The new timing hides the first. |
| `signalled_resumes_keep_every_promise` | Plays 12 more seeds, in which gateways share machines that are resumed | Its 60 seeds no longer reached that state. |
| The scenarios in which the machine of two replicas is resumed | Cut its power once the third holds the write, and not after the group has settled | After a ping, both disks are known to be old, and the chunk waits for the operator. |
| `a_vouched_leader_outranks…`, and the mistake of `a_pair_on_an_earlier_term_history_waits` | Also plant `IgnorePositions` | The restored disk would be known to be old, and get no vouch. |
| `plain_trust_does_not_cover_a_disk_that_any_peer_knows_to_be_old` | The manager says that the owner is gone | Its gateway is idle and reaches no manager, and one voter is down. |
