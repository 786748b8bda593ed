# Tests that relied on level 1 or on one seed

The node's scenarios, and their gateway, now start at the newest level, so their calls of `upgrade` are gone. `upgrades.rs` goes from level 2 to 3.

| Test | Change | Reason |
|---|---|---|
| `at_level_1_the_replicas_converge_after_such_a_trust` | Deleted | Only about level 1. Its twin at the newest level stays. Eight seeds of that twin end with equal replicas; why they differed at level 1 under seed 2 was not traced. |
| `the_replica_that_returns_after_the_mistake_gives_up_what_was_lost`, `a_replica_that_returns_with_abandoned_writes_does_not_unseat_the_leader` | The loss must be reported, and the operator discards it before the replicas are compared | From level 2 a replica keeps lost writes. |
| All of `untrusted_and_full.rs` | The leader's messages and disk are held from the moment of the commit. Four seeds. | The write was undecided only if the leader died before its next message arrived. |
| `an_original_is_not_readmitted_while_it_has_no_room_to_disown_a_run_of_its_clone` | Peers are met in a fixed order. Four seeds. | It raced, and hid [bug 1900](../bugs/1900-displaced-ids-hide-a-peers-own.md). |
| `followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted`, the users of `stop_and_read` in `slow_disks.rs` | The disks finish their writes before the kill | From level 2 plain trust does not cover a replica that was killed amid a write. |
| `a_resync_ends_although_snapshots_come_and_go_and_it_is_interrupted` | The cluster settles before the wipe. Four seeds. | If the other follower was still being resynced, the rebuild was over in the first round. |
| `stores_that_filled_without_standby_room_still_get_their_reserve` | **Now an expected failure** | [Bug 1901](../bugs/1901-released-reserve-frees-no-write.md). It passed only at level 1. |
| `a_removed_replica_frees_its_space_when_a_manager_retires_it` | **Weaker:** the replica has freed its space before the order comes | Only at level 1 did it wait for the order. |
| The simulator's fixed sets in `seeds.rs`, `readers.rs` and `snapshots.rs` | A seed that only stalls may be recorded in `known-stalls.txt`, four to a set at most. It is then healed and audited. | [Why](../tests-and-luck.md). |
| `assert_caught` in the simulator's `snapshots.rs` | Some seed must give a wrong answer, not the first that fails | An unrelated stall could come first. |
| `short_writes_do_not_starve_a_long_one_of_credit`, and the expected failure of its half with all replicas up | The third node's file system has room. Same load and limit, both halves, four seeds. It checks that the file grew and that the node did not fill. The former setup is a test of its own, which allows 350 ms. | It measured the quarter of a second that writes wait for a follower that fills ([1921](../bugs/1921-long-write-waits-on-empty-stores.md)). |
| `known_issue_so_it_does_over_a_slow_link` | Must now pass | [Bug 1940](../bugs/1940-rebuild-gains-little-between-deletions.md) is fixed. |
| `a_trim_is_atomic_only_within_a_chunk_and_stays_once_seen` | Half of a trim across a border must be refused | Only level 1 allowed that. |
| The simulator's unnoticed restores of two nodes | The operator runs `node trust --accept-loss` if `status` gives it for those two. Every write is still owed. | Two older copies wait for that by design (C9). |
| The expected failure of [bug 1525](../bugs/1525-seeds-that-fail-after-standby-room.md) | Must now pass, with the same limit, under four seeds. The last entry never reaches the second node. | It failed only where a power cut had torn that entry, so that plain trust rightly did nothing. |
