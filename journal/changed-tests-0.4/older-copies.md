# Tests that changed when peers began to store each disk's position

| Test | Change | Why |
|---|---|---|
| The manager's `known_issue_a_new_manager_does_not_know_how_far_a_disk_had_got` | Replaced by `disk_positions.rs` | The bug is fixed at level 3, whose reports the old test did not send. |
| The manager's `replace_after_a_trust` | It demanded that the keeper's node cannot be trusted. It now demands that the word excepts the kept replica, and that this is still not removed. | [Bug 1981](../bugs/1981-advised-trust-is-refused.md). |
| `known_issue_a_loss_goes_unreported_if_the_disk_has_forgotten_a_trust…` | Renamed, and it expects another failure | The returning node now shows the trusted disk to be old. The chunk stops, and the replicas with the later writes are named. |
| `each_kind_of_evidence_is_needed`, `so_is_the_testimony_that_the_gateway_passes_on` | They also plant `IgnorePositions` | They must reach a stale read with one kind of evidence removed. A peer's position is a further kind, and prevented it. |
| `resync_a_lost_branch` | The leader's first life is cut off from the bystander too | It needs a resume that nobody notices, and the bystander now may. |
| `with_a_log_only_follower` | The full node's drive is slow until that follower is log-only | It reached that state by a race with the drive, which the further saves lost under 2 seeds of 24. |
| `followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted` | None any longer | One of its 40 cases had 10 s in place of 2, until [bug 1985](../bugs/1985-late-election-after-a-trust.md) was fixed. |
| `a_voter_that_may_have_been_removed_does_not_count`, `the_rule_that_trusts_a_witness_is_caught` | The first also plants `IgnorePositions` beside its mistake. For a replaced disk, the second also plants that, `PromoteUninformed` and the lack of witnesses; it now checks that its seed gives no wrong answer without the mistake. | They must reach a wrong answer. The position that a gateway brings prevented it in the first. The second found none in 300 seeds, and now does in under 100. Not checked by anyone else. |
| `two_restored_disks_beside_a_third_that_was_away_need_accept_loss` | Waits for its owner to be missed, and not for the health `degraded`, and detaches its dead owner | The health is `degraded` only during the first seconds, which a busy machine missed. Not checked by anyone else. |

## The expected failure of bug 1466
`known_issue_they_serve_a_reader_whose_layout_is_as_old_as_they_are` gave its reader no manager, which is the case that no fix can close. `nor_a_reader_whose_layout_is_as_old_as_they_are_if_it_reaches_a_manager`
replaces it. That runs the same case with and without a manager in the reader's reach, under several seeds.

The simulator's readers of snapshots now reach the manager, as real ones do. They need it before they believe in a deletion beside a lost voter.

`a_reader_beside_an_owner_waits_for_no_third_voter_in_either_mode` now gives its reader the disks' positions, as every real layout does. Without them the reader first asks a manager, which that test leaves out. Its limit is the same.
