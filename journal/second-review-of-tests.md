# A second independent review of changed tests

It compared a61bf02f with 9b3fbd2b, and two earlier changes (54637b9d and f91125a9) with their parents, by reading alone.

| Test | Verdict |
|---|---|
| The model's `watch_follower` | **Looser**: after a rollback and a vouch, it excuses every block of a log-only follower that is stamped past its complete prefix, and not only dropped writes. That hides no wrong answer, since such a replica serves no read, its resync replaces those blocks, all are compared afterwards, and salvage lists what it takes from one as outdated. |
| The model's rule for debts | As strict. It follows the product's new rule and changes no check, and by default it lets a debt count on all free room, so the states of bug 88 are still reached. |
| The model's demands on full disks | Stricter. A stall needs two disks that are full, and not just finite, and the packets must end at a limit. |
| The model's stamps of trims, lists of own changes and `Compact` | As strict. They follow the node and change no check, although the model no longer has two trims with separate stamps in one chunk. |
| Bug 88's two tests that write 1.5 MiB | As strict. That still exceeds the headroom of 1 MiB, and both would fail if the chunk did not stall. |
| `known_issue_some_walks_through_a_fork_fail` | Stricter. Two of its seeds must now pass with the other walks, and the other two may only stall. |
| `sfdisk --no-tell-kernel` in `disks/devices.rs` | As strict. The same table is written, `blockdev --rereadpt` tells the kernel, and a failure of either fails the test. |
| `a_replaced_host_that_reconnects_over_tcp_cannot_write` | **Looser**: it demanded that a replaced host be refused after its successor's connection had closed, and that host may now overwrite the successor's data. The cost is recorded under bug 1309, but no expected failure shows it. |
| `a_lone_client_writes_however_often_its_address_changes` | **Looser** than its first version, since its last connection no longer falls silent. That step is kept as an expected failure of bug 1572. |
| `a_removed_replica_frees_its_space_when_a_manager_retires_it` | **Looser**: at level 2 the replica frees its space by itself, so the test would pass if the node ignored the manager's order. |
| The simulator's operator, who starts a manager | **Looser**: a stall that used to fail the run is now excused. C12 allows that for a voter that awaits a vouch, but the excuse also covers one that has had it. |
| The simulator's operator, who accepts a loss and discards replicas | **Looser**: it discards whenever the manager asks, so a replica that is kept without cause, or a false mark of lost writes on that node, goes unseen. Every write is still owed. |
| `a_store_that_is_moved_and_given_a_new_address_waits_for_the_operator` | **Looser** on service, since it now needs `node trust` where it needed nobody. That is the recorded cost of bug 1464's fix, and the wait is asserted. |
| `assert_the_original_does_not_vote` | **Looser** only in the advice, since anything may now follow `--without 1`. The read must still wait, and then give the later write. |
| The expected failures of bugs 77, 124, 1152, 1245, 1306, 1307 and 1309 | Stricter, since they must pass. Those of 124 and 1245 do so at level 2, and one seed of 1307 only by the operator's new step. |
| Bug 1126's expected failures | Stricter. The node's compares and reads the replicas first, and the manager's must pass unless a vouch has followed the trust. |
| `an_election_that_waits_for_room_loses_nothing` | As strict. It still demands a wait and then no loss, and the case with all three must now serve. |
| The tests of `client/tests/volume`, `nbd/tests/gateway` and `pipe_front_end.rs` at level 2 | Stricter, since random trims now cross borders, and the level changes only such trims. |
| The four of them that stay at level 1 | As strict. But `a_stalled_chunk_waits_for_ever_and_holds_up_no_other` shows only level 1, since at level 2 its write waits behind the trim, as C7 now says. |
| The simulator's history and audit | Stricter. A trim must land whole, and only a real move excuses a failure to converge. |
| The simulator's standby room | As strict. No check changes, and the small stores of seeds with writes of 4 MiB still have none. |
| Rounds of random faults | Stricter. They demand service during faults of two nodes, excuse fewer waits and check the reader more often, and seeds from 100 on draw from more pairs of faults. |
| Rounds with snapshots | Stricter. One must still be made amid the faults, and a last one and every deletion must succeed. |
| `make prove` | Stricter. Only the added searches need not reach a reset. |
| The audit's `script` | As strict. A step gives the order that a sleep gave. |
| `the_unit_kills_the_writers_of_a_killed_mount_whose_xfs_has_shut_down` | As strict. Only the process that makes the write has changed. |
| `a_standby_takes_over_with_everything_that_was_decided` | Stricter. One report from each node must be enough again. |
| The tests of fills, of longer records and of bugs 702 and 1273, and `every_kind_of_store_in_memory_is_refused_by_default` | Stricter. Each keeps its assertions and gains some. |
| The manager's `World`, `unproved_moves.rs` and `is_made_after_a_recovery` | As strict. They follow the exchange of inventories as a node does, and assert the same. |
| The golden files and `next-level.patch` | As strict. Some samples have lost their intent, whose bytes are still pinned under `EncodedIntent::Write`. |

Since the review, `a_removed_replica_frees_its_space_when_a_manager_retires_it` runs at level 1 again, and `assert_the_original_does_not_vote` accepts only the two whole commands.
The replaced host that overwrites its successor is open bug [1590](bugs/1590-successor-whose-connection-has-closed.md), with an expected failure.
The simulator's operator discards a replica only after a trust, and never on a node that reports lost writes. It starts a manager only for a voter that has had no vouch.
The model's `watch_follower` excuses only blocks that are unchanged since the follower joined the vouched term. The other two looser tests remain, as the recorded costs of bugs 1464 and 1572.
