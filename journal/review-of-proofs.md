# An independent review of the proofs and the changed tests

This is from reading alone, of commit 7134f085. Nothing was built or run. Tests were compared with those of 2a443331.

## The proofs

A proof holds only if no design can tell its two runs apart, and the requirements demand that one of them is served. The numbered ones are the sections of `impossible.md`.
The claims for rows 21 and 22 were not reviewed.

| Proof | Verdict | Is the stated limit wider? |
|---|---|---|
| 1. A resume that looks like a pause | Holds where nothing signals a resume. Reading a hypervisor's generation counter is left to try where there is one. | Yes. C8 omits that condition, and also covers a holder that was replaced and an owner that left cleanly, for which the proof has no runs. |
| 2. A resumed owner's write | Holds, on the same condition. It proves that the write must be answered, and not that either write must then be lost. | No. C8 lists what remains of forks as open bugs. |
| 3. A vouch by a resumed gateway | Holds only given C9, since its twin has a second failure that the requirements let stall. Not vouching is left to try, though it gains little while section 1 stands. | No wider than for section 1. |
| 4. A copy of a disk, and old metadata | Holds only for a copy at the original's address. For a new address a fix is left: let no owner vouch for that disk until the operator says that the original has stopped. | Yes. C9's second case has no condition on the address. |
| 5. Row 11, a restored disk is trusted | Holds only if nothing in reach has heard from the disk since its backup, which is rare, and it is the operator, and not the requirements, who demands service. Comparing the disk with its last report to a manager is left to try. | Yes. C9 says that the cluster "cannot check" this. |
| 5. Row 23, a damaged batch header | Does not hold, since the runs are alike only in a format that answers after writing one header. Write the header twice, or answer once the journal names the batch, as appends over 256 KiB already do. | Yes. C9 and C10 state a choice of format as a limit. |
| 5. Row 23, the journal's last page | Does not hold, since a power cut can tear both copies only if they are written together. Write them in turn over known contents, or demand `--accept-loss` after every unclean stop. | Yes, likewise. |
| 5. Row 12, a forgotten move | Does not hold: a manager began the move, and the requirements do not demand service after the twin's three failures. Have a manager store that a move may end before it does, and refuse a plain trust of its old members after that. | Yes. C9 counts it among what cannot be checked. |
| 5. A follower drops a write that it never saw committed | Holds for its log. Convergence does not require erasing the bytes, which could be set aside. | No. |
| 6. A duplicate of a node | Holds if the owner is out of reach and no manager has a later report, granted that a volume must outlive a power cut. Comparing with those reports is left to try. | Yes. C9 states neither condition. |
| 7. Two destroyed disks | Holds. | No. |
| Row 13, a paused host | Holds for a pause that the host's clock does not count. Its remark on the scheduler is no proof, and a real-time sentinel or a deadline that the kernel enforces is left to try. | Yes. The table to which C6 refers puts a starved host in the same row. |
| Row 13, a process that parvol may not stop | Holds for an NBD client on another machine, and not for a local process that has closed its files. A mount could remember who opened them or freeze the database's cgroup, and bug 1160 names a third way. | No. C6 calls missed users an open bug. |
| Row 14, a late write on a shared export | The runs are alike, but the requirements ask for one writer, so this is the cost of an option. Sharing only among the connections of one address or credential is left to try. | Slightly. C3 also covers clients that can be told apart. |
| Row 15, a replaced client | Does not hold, since the requirements do not demand that a client which reconnects may write unasked. Refuse such connections until the volume is attached again, or give each writer its own export name, which the handshake does carry. | It matches the two runs, but is a choice. |
| Row 16, a split write | Holds for an NBD client. It does not cover `mount --format`, which chooses the file system and could use `bigalloc`, with which the journal saw no page split. | Only in that C4 covers such a mount too. |
| Row 17, bug 142 | It is right that waiting adds no copy, but that is neither two runs nor a failed attempt, since the patch passed the walks and seeds. It also leaves out the row's second half, the full stand-in, whose loss takes two disks. | No. C9 and C11 say what the code does. |

## The changed tests

The section "With the refusal of other file systems" was not reviewed. *Unlisted* marks a change that `changed-tests.md` does not name.

| Test | Verdict |
|---|---|
| The simulator's fixed seeds and unnoticed restores, both entries | Stricter. A run with rival branches is audited, and the allowance for bug 270 has gone again. |
| Its outage with no manager | Stricter. Seeds that are short of space still get their manager back. |
| Its returns beside a dead node | As strict. |
| `mistakes_planted_in_the_protocol_are_caught` | As strict, since the same mistakes must be caught by fewer seeds. Seeds with an unnoticed restore are no longer left out, as the entry implies. |
| `a_reload_notices_a_new_disk_in_the_old_place` | As strict. |
| The expected failures of bugs 133 and 1063 to 1065 | Stricter. |
| `a_replica_that_is_behind_on_a_full_node_moves_to_a_slightly_larger_node_or_with_a_drain` | As strict. |
| `a_reader_that_waits_for_the_third_voter_holds_up_no_request_of_the_owner` | As strict. |
| The simulator's waits | Stricter in time, though seeds that are short of space keep 60 s. Looser in that any demand may take a third trust. |
| Its seeds with snapshots | Stricter on the whole, and the sample of 32 drops nothing that was read before. The third that is now short of space gets C11's excuses, and no longer plays the timed failover. |
| The fault runner's waits | Stricter. The 5 s more go to every pair with a new owner, even if no node is silent, and C7's account of the test omits them. |
| Its errors | **Looser in one way:** the old count also failed a request whose connection ended unanswered, and `first_error` ignores `Answer::Silence`, so a live gateway that drops its connections in random faults breaks no check of errors. For error replies it is stricter. |
| The audit's waits and `hot-rebuilds` | Stricter. |
| The audit's `readers` | **Looser:** it demanded an answer with a node and the managers down, and now demands a wait. That follows the promise that bug 981's fix withdrew. |
| The first test of `parvol/tests/readers.rs` | Stricter, since it already gave the reader a manager. |
| `a_clean_stop_does_not_prove_a_move` | As strict, for the opposite rule. |
| `every_role_waits_for_its_address_and_can_be_stopped_meanwhile` | **Narrower.** It keeps its assertions, but no longer moves nodes that hold replicas. |
| `a_disk_is_replaced_while_it_still_hangs` | As strict. |
| Bug 844's scenario | **Looser,** from 40 to 70 s, as recorded. |
| Bug 789's expected failure | Stricter. |
| `a_second_signal_ends_a_mount_that_is_busy_and_stalled` | As strict, with `a_second_signal_kills_the_writers` for the default. |
| The expected failures of bugs 1074 to 1076 | Stricter. |
| That of bug 984 | **Looser in its setup:** it passes with exact stamps, which a real store does not always give. The rest is left to an expected failure that accepts any number of stalls in 3,000 walks. |
| `at_level_1_it_is_mended_without_any_new_message` | Stricter. |
| The model's walks | **Slightly looser.** A third of the existing walks with roll calls get the easier stamps, and the trial of a lost disk never recovers at level 1. |
| The expected failures of bugs 270 and 704, and the tests that demanded a wait | Stricter. |
| The two tests of bug 640 | As strict, for the forks that still last. |
| `two_replicas_that_overtake_each_other_end_alike` | As strict, for the message that replaced the old one. |
| `nor_are_the_others_rebuilt_from_it` | **Looser.** Its run is the same, but nothing shows any more that it can fail. |
| Two tests of `MergeAnyBranches` | As strict. The planted fault must still give a stale read. |
| Every test of a planted fault | As strict or stricter. The seven show only that their rules matter together. |
| Bug 1126's expected failure in the node | **Looser.** It panics before `compare_replicas`, so it does not check the convergence that the entry claims, and the case is no longer run at level 1. |
| Bug 550's expected failure | Stricter. |
| The model's checks of slots | Stricter for erasures. **Looser** after a repair, where no replica's earlier slots are compared, even those from before the fork. |
| Unlisted: the simulator's operator | **Looser for stalls:** it may now trust a damaged or wiped disk, so a wait that only this ends no longer fails the run. It is stricter for data, since every write is still owed, and in needing the advice of `status` outside C11's limits. |
| Unlisted: `no_random_walk_breaks_a_promise` | **Looser** in that 10,000 new walks through forks may supply a sight that the old walks had to reach. It leaves out four that fail, one with a lost write (bug 1104), and their expected failure accepts any violation. |
| Unlisted: the model's checks in walks and searches through forks | They judge no slots, ignore stamps when disks are compared, and never lose a silent host. These runs are new, so no old one is weaker. |
| Unlisted: the simulator's history | A request that was in flight in a restored gateway may take either of two turns, a case that was not played before. It is stricter for readers and snapshots. |

Since the review, the fault runner counts dropped connections again. The fixes that it names for sections 4 to 6 are bugs [1462](bugs/1462-damage-that-passes-for-torn.md) to [1466](bugs/1466-older-copies-that-pass.md), and the expected failure of bug 1126 checks convergence again. Its other findings stand.
