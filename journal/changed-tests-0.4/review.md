# Review of the tests that changed for 0.4

This is an independent reading of `git diff b2db2d22 a40f2888` for test code, against the lists in `changed-tests-0.4/`.
Nothing was built or run, so each finding follows from the code alone, and no repair has been tried.
Not read: the golden files, `next-level.patch`, the benchmark other than its `verify.rs`, and most new tests, of which only the names were checked.

No checker of answers was loosened. Those of the simulator and of `parvol-faults` are stricter.
What was lost is mostly of three kinds: an excuse that ends a run before its last checks, a second defence that hides the loss of the first, and level 2.

## Looser, worst first

The first seven could hide a lost write or a wrong answer.

| # | Test | Listed | What it no longer catches | Smallest repair |
|---|---|---|---|---|
| 1 | The model's `heal_or_name_a_fork`: 20,000 walks, the search `fork`, and several scenarios | Yes, but "any wrong answer still fails" says too much | `heal` returns at the stall, before `read_whole` and `compare_disks`. Once any replica has a mark, nothing reads the chunk or compares even the two replicas that agree. Any failure of `Live` is excused, "the packets never end" too, and no count limits them. No walk or search discards a branch, so a loss or a difference after that remedy goes unseen there. The checks of each answer and of what a replica gives up remain. | After the excuse, demand that `drain` ends and that each acknowledged sector is on some disk. Then, on a copy, discard the branch that is set aside and `heal`, unless it alone holds an answered write. |
| 2 | `each_kind_of_evidence_is_needed`, `so_is_the_testimony…`, and `assert_it_waits` in `restored_owners.rs` | The plant is, its effect is not | Only the run that must fail has `IgnorePositions`. The run that must pass keeps the positions, which by the list's own word prevent the stale read. So the rule under test can break, and both runs still pass. Level 2 has no positions, and no other test plants `HideLostTime`, `HideManagersCookies` or `VouchWithoutTestimony`. | Run `assert_it_waits` a second time with `IgnorePositions` alone. |
| 3 | `a_replica_that_froze_on_a_lost_branch…` (bug 300) | Yes, but not as looser | The guard against a snapshot that holds later writes is still in `take_checkpoint` (`snapshots.contradicts`). By the list, its test no longer reaches it. The test also discards whichever replica has a mark. | Test `finish_resync` directly, with a checkpoint that has the snapshot in another slot. Demand that the marked replica is machine 2. |
| 4 | The expected failure of bug 1126, and the deleted `at_level_1_the_replicas_converge_after_such_a_trust` | Yes, but not as looser | It now panics *before* `compare_replicas` and `read_back`. Before, both ran first, and the twin had to pass. No test now checks the data in that state. The twin was deleted with replicas that differed under seed 2, and that was not traced. `seeds-and-levels.md` and the bug's page still say that convergence is checked. | Before the expected panic, demand that no read gives wrong data and that B and C keep the later writes. Then apply the remedy that `status` advises, and compare. Play it at level 2 too, under four seeds. |
| 5 | Level 2 as a whole | In part | The simulator and the walks through forks ran at level 2, and now run only at level 3, as do all but about eight of the node's scenarios. Every upgraded cluster passes through level 2, which has its own code (challenges, no marks, no positions), and is where logs fork. `a_restored_leader_that_fills_its_slots_again…` needs a plant to fork now, so its 15 cases test no fork. | One fixed set of simulator seeds with rollbacks, `with_a_fork`, and 2,000 of the walks through forks, all at `Level::OLDEST`. |
| 6 | Rules that "stand behind the witnesses", in `sim/tests/rollbacks.rs`, `stale_replicas.rs` and the node's `roll_calls.rs` | The plant is, its effect is not | As in 2: the witnesses or positions are off only in the run that must fail. `ServeWithoutAcked`, `VouchWithoutHeard`, `FenceWithoutRollCall`, `IgnoreForks` and `ReadUnconfirmed` keep a guard in the model, but that does not test the node. `CountAcksBySlot` and `AppendPastForgottenFence` have no other. | Add a run that must pass with only the second defence removed. `Mistake::Always` already does that. |
| 7 | The simulator's `counts_copies` | **No** | It is now off whenever `also_planted` is not empty. That includes runs which must pass: `resync_a_fork(None)` and `a_vouched_leader_outranks…`. There a replica may give up the second copy of a write unseen. Neither scenario ever runs without a plant. | Keep the count if only witnesses or positions are off. Also run both scenarios with nothing planted. |
| 8 | Every exhaustive search (`search/moves.rs`) | **No:** only `fork` is named | All searches heal with `heal_or_name_a_fork`. A replica that is wrongly set aside, with a chunk that waits for ever, passes in each, and the final comparison is skipped. That includes `resume` and `resume-lossy`, which exist to show that no log forks. The walks do catch a false fork. | Use plain `heal`, except in `fork`. |
| 9 | `guards!` | **No:** only its plant is named | All 50 guards accept a stall at a named fork, once any comparison has claimed one. Most of the 33 in `restores.rs`, `clones.rs` and `mending.rs` have no unnoticed resume, and had to heal. | Use plain `heal`, unless a guard says that it forks. |
| 10 | `nor_are_the_others_rebuilt_from_it`, `but_not_one_that_a_later_entry_overwrites`, `replace_the_holder` | In general | Each ends in the excuse of 1, and none looks at the blocks. The second has lost its `blocks == [3, 0]`, and the first now asserts nothing of its own. | Assert the blocks of each replica, or end with `discard_branch_of`. |
| 11 | The simulator's `keeps_rival_branches` | Yes | B's mark stands in for B's data. A replica that keeps the mark and is overwritten passes. | Demand that B's applied slots and bytes are unchanged. |
| 12 | The deleted readers after a lazy unmount (bugs 1163 and 1501) | As replaced | The remaining tests of a lazy unmount have writers, which are killed. None shows that a takeover waits for a *reader* of a plain mount after `umount --lazy`. | Add that unmount to `a_takeover_waits_for_each_user_that_keeps_the_device`. |
| 13 | `a_mend_that_finds_no_room_is_cut_short` | As looser at level 2 only | A is mended before the loss of each disk is tried at level 3 too. | Do that step only at `Level::OLDEST`. |
| 14 | `a_checkpoint_past_a_dropped_write…` (bug 1420), `a_dropped_trim_that_outlasts_such_a_mend…`, the three tests of `drop_a_trim` | **No**, or as renamed | They moved from level 2 to level 3. The first two guard against wrong blocks in code that level 2 still runs. | Run the first two at both levels. |
| 15 | `a_removed_replica_frees_its_space_when_a_manager_retires_it` | Yes | It passes if the order is ignored, so it is a copy of the next test. | Cut the replica off, so that only the order tells it. |
| 16 | `upgrade-from`, deleted | Yes | The upgrade from 0.1.0 is still documented. The images and the audit show that the data opens. The step in which the real 0.1.0 refused an upgraded store and metadata is gone. | Add that refusal to the audit's `first-release`. |

## Changed after a failure

These lose no data, and each has an open bug. But each changed a limit, a workload or a verdict and left the system as it was, which the rule forbids.

| Test | What changed | Smallest repair |
|---|---|---|
| `a_cluster_with_a_full_node_serves_after_it_has_lost_power…` (bug 1920) | Four rounds that had to pass are now part of an expected failure, which any stall satisfies. | Fix the stall. Until then, keep every round that passes in the plain test. |
| `short_writes_do_not_starve_a_long_one_of_credit` (bug 1921) | Its half with all replicas up passed under its seed, and now fails under all. That is a regression, and a wait of any length satisfies the expected failure. | Fix it. Until then, also demand under 400 ms. |
| `a_rebuild_keeps_its_progress_while_snapshots_are_rotated` (bug 1940) | The workload was changed to one that passes. The old one, which guarded bug 862 over a slow link, is an expected failure. | Fix it. Until then, bug 862 is open. |
| `followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted` (bug 1985) | One case has 10 s in place of 2, and nothing tells when that is no longer needed. The ten cases of the old seed keep their limit. | Make that case an expected failure at 2 s. |

## New excuses in checkers

| Excuse | Verdict |
|---|---|
| `heal_or_name_a_fork` | Too wide: see 1, 8 and 9. |
| `counts_copies` | Too wide: see 7. |
| `known-stalls.txt` | Sound, and still empty. It excuses only `Stuck`, and a line that is no longer needed fails. But "it is then healed and audited" holds only if the stall ends: otherwise `audit` stops at `demand_answers`, before it reads anything. `look_past` also drops a `OneCopy` that it finds. It should report that, and say when the audit was not made. |
| `watch_follower` leaves out a replica that is set aside | Right. The walks without a fork fail if one is. |
| `assert_caught` takes any seed | As strict. It still needs a wrong answer. |

## As strict, or stricter

| Tests | Note |
|---|---|
| The checkers of `parvol-faults` and of the simulator, with their own tests | Stricter: a trim is always whole, bug 704's excuse is gone, and no sound disk may pass for an older copy. |
| `deposed-leader`; faults and databases in both modes; the benchmark's `verify.rs` | Stricter. |
| The model's walks below seed 7,000,000,000, and its planted faults | As strict. A replica that is set aside counts as a false fork. |
| The model's scenarios that end in `assert_kept_aside` or `discard_branch_of`; the two guards of `MergeAnyBranches` | As strict for the new rule. They name the replica, check its blocks, and restart it. |
| `long_walks.rs`, and the direct scenario of bug 1822 | As strict. |
| The three guards that plant in the waived mode and pass in both, other than in 7 | As strict. |
| `untrusted_and_full.rs`, `clones.rs`, `slow_disks.rs`, `replaced_disk.rs`, `old_copies.rs`, `submit_unanswered`, the interrupted resync, the hostile owner | The set-ups reach the same state without a race, and most run under more seeds. The assertions stand. |
| `resync_a_lost_branch`, `with_a_forgetful_host`, `restored_with_two_replicas` | The set-ups avoid the new positions, so that the old rule is still what is tested. |
| `restored_machines.rs`; bug 1103's and bug 983's former expected failures | They run at both levels, or must now pass. |
| The store's tests of batch headers, unreadable blocks and pacing | As strict. Damage to one copy has a new test, and the long run has that of bug 720. |
| The manager's `replace_after_a_trust` and recoveries | As strict. |
| The mounts with a cgroup; `--host-is-off`; `begin_attach` | As strict for the new rule. `plain.rs` demands the refusal and the wait. |
| NBD clients with names; `gone`; `EPERM` for a late write | As strict for the new rule. The data on the volume is checked as before. |
| The client's trims across a border; `new-volume-beside-dead-node.py` | As strict. |

## Rightly gone

| Tests | With what |
|---|---|
| Split trims, bug 392's requests, the fallbacks for a manager of 0.2.0, the other `at_level_1_…` | Level 1. |
| Adoption and overtaking | The repair of forks. |
| The doubts that stamps cast or ended | Those rules. What that costs at level 2 is an expected failure. |
| Waiting opens, traced users, stopped users of two mounts, the search behind overlays | ptrace, fanotify and that search. Except 12. |
| The refusal of a client that closed in order; the writes of a nameless successor in `reading` and `paused` | The rule of bugs 1590 and 1572. |
| The expected failures of bugs 1100, 1101, 1104, 1466 and 1470 | Their fixes, or a limit that C8 states. Bugs 1101 and 1466 remain at level 2, where no test now shows them. |
| The test of bug 1901, now an expected failure | It passed only at level 1, and 0.3.0 has the bug. |

## What else the lists omit or get wrong

| Change | Verdict |
|---|---|
| The rolling upgrade starts from 0.3.0, and not from 0.2.0; `openapi.py` no longer calls `/session`; `stores.rs` speaks as 0.3.0 | Right, with level 1. |
| `parvol-databases files` and `make bench-files` are deleted | A benchmark. `parvol-bench` has a mounted target. |
| `make-images` resumes node 2 before its crash | Right. A leader no longer stores an entry alone. |
| `an_overlay_counts_only_if_its_upper_directory_was_on_the_target` is deleted | Rightly gone with that search. |
| `known_issue_damage_to_a_batch_header…` is renamed | The same test. |
| `both-modes.md` and the Makefile say that one scenario is left out of the waived run | None is. |
| "The expected failure of bug 1703 plays six of its seeds" | It stops at the first that stalls, so it would miss a wrong answer in a later one. It should play all six. |
| `known_issue_no_walk_at_level_1_or_with_many_mends_stalls` | It runs at level 2. |
| `the_owner_is_told_once_to_check_a_chunk_that_a_reader_has_chunks_to_check` | A replacement of text has garbled its name. |

## What has been repaired since

Rows 2, 8, 9, 13 and the first two tests of 14. `heal_or_name_a_fork` now excuses a stall only after a resume that a peer has missed, and no search with witnesses uses it.
The other rows stand, unless a list beside this file says otherwise.
