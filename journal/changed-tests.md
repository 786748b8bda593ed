# Tests that were changed after they failed

When a fault test fails, the system is to be mended, not the test. Sometimes the test really is wrong, and whoever
is stuck on it is a poor judge of that. So an independent review asked of each such change: was the old test wrong,
and is the new one as strict? None hid a fault of the system. Several were looser than they had to be.

## Made stricter

| Test | The change | Was the old one wrong? | Now |
|---|---|---|---|
| `sim`: patience | 60 s became 60 s and 1 s for each chunk, for every wait | Only for repair, which may go one chunk at a time | Requests, and all else that is not repair, have 60 s again |
| `sim`: an empty store | may use 4 MiB, not 1 | Yes: the journal may keep a 64th of the file. But of 2,288 stores only 3 needed more than 1 MiB, so a leak of 3 MiB could hide | 1 MiB and a 64th of the file. The most seen was 520 KiB and a 64th |
| `store`: the model's seeds | 60 became 40 | No | 60, which all pass |
| `manager`: "a member came back", and exactly one joiner | a voter that the group still has may be reinstated, by a target with no joiner | Yes: they forbade calling a move off, and the manager destroyed a healthy voter instead. The same change added "a voter was destroyed" | A target must also name three distinct voters, or "no joiner" would let one shrink |
| `manager`: `an_old_disk_that_returns_resurrects_nothing` | expects no renewed replica if the successors never caught up | Yes, for the same reason. But a count of zero also holds for an empty node | It names the member that every chunk must have there |
| `parvol`: NBD without TLS | `nbdinfo` must fail and list no export | Its first form was never committed. This one passes whatever the reason for the failure | LIST, INFO and GO must each be answered "TLS required" on the wire |
| [operate.md](../docs/operate.md): a majority is gone | the recipes, which are run as a test | They agree with C9. But `check` read only the first chunk, which need not be one that stalled, so `node trust` could have done nothing | `check` reads every chunk |
| `io`: no write of a killed process lands after its successor's | the last assertion was dropped | It was blind, not wrong: with the lock made shared it still passes here 20 times in 20 | It is back, for disks that reorder more. It proves only the exclusion of a live process; [a later test](bugs/43a-smaller-points-of-the-store.md) proves the rest |

With both of its limits narrowed, the simulator passed its fixed seeds and 1,200 new ones.

## Right as they are

| Test | The change | Why it stands |
|---|---|---|
| `model`: `call_operator`, `is_beyond_repair` | healing may call the operator when no *voter* has a sound copy of an entry, by the present members or by pending ones; it used to be no host | A learner's copy cannot decide a slot, and [the protocol](../docs/internals/protocol.md#damage) states this stall. Only liveness is excused: no disk that forgot is vouched for. In 20,000 walks the operator was called 376 times, always with a suspect present, and 16 of those only by the wider rule. The limit was missing from C10, and is there now |
| `store`: a half-written batch in a rolled-back image | may be reported as damaged | The witness saw it acknowledged, so "absent" would break C10. The excuse covers only entries that were in flight in that image, and never a block |
| `sim`: the manager stops only after its orders have arrived | before the demand for service with one node broken | A replica that was never made is no part of a majority. Storms still stop the manager at any moment. The limit was missing from C12, and is there now |
| The recipes of operate.md, snapshots.md and backups.md | Their faults and checks moved from the pages to [scripts](tested-recipes.md), in the same order and with the same time for each step. The export of a snapshot moved to volumes.md, where its contents are checked too | Meant to be as strict. No independent review has compared them yet |
| `node`: `a_long_absence_copies_only_what_changed` | counts from just before the absence | The warm-up may cause a copy too. The count must still be exactly 40 pages |
| `nbd`: `silent_strangers_are_limited_and_lose_their_places` | strangers have a bound of their own | The design changed. The test also demands that a newcomer gets in past them, and the old bound has a new test |
| `faults`: `was_missed` | a later read on the same connection shows that a trim vanished | It only guesses an order, which must then replay on a plain array, so it cannot pass a wrong history. A test holds both outcomes |
| `faults`: the survey for holes | waits for half the bytes, not all | It only finds connections. `holes` fails unless holes were filled and skipped |
| `faults`: `Load::perform` | repeats a request that failed | Needed with `--io-timeout`. Without that, any error to the last owner but ENOSPC on a write fails the history, and any error in an episode with no takeover or full disk fails the round |

## Changed by the review itself

`dead-connections` failed once, on a fresh Debian and a very busy machine, before it had made any fault. It took the
chunks that node 1 led just after the volume was made. Node 1 had won no first election and was handed its share
seconds later, so the set-up waited for the traffic of no writes. Nothing promises who leads first. That scenario,
`holes` and `repair-on-read` now wait until the leaders have stayed as they are for longer than a hand-over takes.
Their faults and demands are unchanged.

## Two later changes, judged by someone else
- **Waiting for lasting leaders** (0e06fb4). Three scenarios chose their victim before the first hand-overs were done, so they
  could aim at a node that no longer led. Their faults and demands are the same, and they now fail if the node leads nothing.
- **The audit's empty disk beside a rebooted machine.** It expected service, where C9 says to wait for `node trust`. It now
  demands service after a crash, and after a reboot the stall, the advice and then service. That is stricter.

## A fourth false alarm about a trim
A round of `make faults` on the final code reported a torn read. A trim had timed out before it was issued, a later and slightly
shorter one had landed, and the read showed exactly that. The checker had guessed that the first trim landed. It now tries an open
trim that it blames as having vanished, and must then still order and replay the whole history. The recorded history passes so.
An independent review agreed that the history is legal, and saw three altered versions that break a promise rejected.

## Which node is full when writes stall
`full_disks_still_elect_fence_read_and_trim` filled three equal nodes, asserted that the first leader reported itself full, and
killed it. Writes now stall when no majority has room, which can happen while the leader still has some, and a leader that
fills first hands over. The test now asserts that two nodes are full, and kills whichever node leads then. Its demands are the same.

An independent review found the old assertion wrong, since C11 does not say which node fills first, and the new one as strict: with two nodes full, the
majority that is left after any kill has a full member.

## Changed with the witness's name and the format command
These were changed along with the design, before they were run. An independent review found all four as strict: the recipe still has to
pass through `node trust`, the helper fails if it deletes nothing, and each store test names one error for each case.
- **The recipe "Two disks are gone"** now deletes the node's witnesses before the old disk returns, as moving it to another machine
  would. The empty disk used to overwrite the old disk's witness. Each disk now has its own, so on the same machine it needs no `node trust`.
- **`forget_witness`** in the process tests deletes every witness of the node, since it can now have several.
- **`two_bad_copies_of_the_checkpoint_or_the_superblock_are_refused`** expects the new error for the superblocks, and the old one for the checkpoint.
- **`a_foreign_a_shortened_and_a_newer_file_are_refused_and_left_alone`** uses version 200 as the newer one, because 2 is now ours.

## Changed with C18

An independent review found them at least as strict. The forecast is still exact and goes sooner, the alert is now bracketed more closely,
and a fenced owner's refused read is what C6 promises, while its exit is not.

| Test | The change | Why |
|---|---|---|
| `manager`: `the_forecast_counts_replicas_that_wait_and_is_withdrawn_when_copies_stop` | what is left to copy now falls as bytes are sent; the forecast must go after 15 s without progress, not 40 | It held what was left constant while bytes flowed, and demanded a forecast. That is a copy that never ends. It still demands exact times. |
| `faults`: `wait_until_whole`, the scale trial's lost rack; `parvol`: the dashboard of 600 nodes | an unknown node counts as down, and an unknown chunk as leaderless | They had not failed. Unknown was split from those states, and they would have become looser. |
| `alerts_test.yml`: `ParvolNodeFilling`, `ParvolRepairStuck` | quiet at 79% and firing at 84%, not 80% and 90%; a new summary | The rules changed. |
| `faults`: `health-of-damaged-volume` | waits for the old owner's read to be refused, not for its process to exit | Its first form was wrong: a fenced gateway stays for as long as a client is connected ([health.md](health.md)). |

## Changed with balancing by bytes
Both were new, and failed before they were first committed. An independent review found the first right: it pins the exact count on the full node,
and no promise asks for even numbers there. The second was looser than its reason. The model now lets a removed member be named again only if the
manager changed that very chunk while its leader was dead and its last report still counted. Six of the 300 seeds need that.
- **`replicas_leave_a_node_well_before_it_is_full_and_return_after_a_trim`** first demanded even numbers of replicas while one node
  was far fuller than the rest. The rule that gave that made a chunk move back and forth, and was removed. The test now demands that the
  node is given no empty replicas, and even numbers once the data is trimmed.
- **`any_run_of_faults_on_full_nodes_ends_whole_once_there_is_room`** failed the model's check that no removed member is named again.
  The manager cannot promise that on a stale report, and real groups refuse such a member. In this test alone the model now refuses it too.

## Changed with random identities and the confirmation of volumes
An independent review found them as strict as the design allows. The first two add assertions and lose none. The simulator's forced attach can be refused only
while the metadata or the volume is unconfirmed, so its wait excuses nothing else, and a gateway that is given fewer layouts has the harder task.
[old-metadata.md](old-metadata.md) has the design.
- **Two tests in `parvol/tests/security`** (`an_owner_cannot_invent_an_epoch_or_touch_another_volume` and
  `an_owner_that_asks_for_much_and_reads_nothing_is_sent_little`) failed because they assumed that the first epoch is 1. They now use
  the granted epoch, and the first also tries its number in another timeline.
- **`manager/tests/stores.rs`** compares epochs by number, and its nodes report their orders as stored before an attach.
  **`chunks_added_by_a_resize_begin_in_the_present_epoch`** lets the growth be confirmed before it looks at the orders.
- **The simulator's audit** waits up to its usual 60 s for an attach, where it demanded one at once. Before an outage without a
  manager, gateways are given only a layout that the manager would send them; they were given a growth that was not yet confirmed.

## An incomplete replica no longer releases entries
The model's scenario of an incomplete leader that gives way made a follower fall behind that leader's log by having the leader release an
entry. It cannot any more, so the follower is now rolled back instead. The scenario's demands are the same.

An independent review found it as strict. The old set-up had become impossible, and the scenario still fails if an incomplete leader
does not give way for a suspect that needs a copy.

## Two more cases of the stated limits of C11
The simulator excuses a stall only at a limit that the guarantees state. Two seeds stalled at such a limit in a form that it did not
recognise: the absent voter had been wiped while its node held the replacement, and a long trim waited for an incomplete replica that had no
room to keep it. It now recognises both, under the same conditions on spare room as before.

An independent review found that both are limits which C11 states. The replacement of a wiped voter cannot vote, so that voter is absent, and a full replica that
stands in must store trims of any length. Each excuse follows a full wait, and applies only to a chunk that a request waits for. They are stalls all the same.

## The volume of the test of unequal nodes
`unequal_nodes_fill_to_three_quarters_through_the_chunks_of_the_smallest` asserted that nine chunks of its new volume lay on both of the
smallest nodes. That is its setup, not its subject, and it became a matter of chance when volume identities became random. The test now
creates the volume again until it is so. An independent review found it as strict as before.

## Changed with finite space
An independent review judged these as strict as before or justified, but for the conditions under which a stall is excused: those
covered more than the guarantees stated. The simulator's condition for trims now requires that no majority can store them, and the
guarantees state the other cases. The simulator did not then tie an excuse to the request that stalled. The review also noted that
the audit frees space and waits again, as often as it takes, while the manager moves replicas to nodes that have no room for them.

A later independent review found that loop unchanged, and within C13, which needs a node with room. It repeats only after a full wait, and only if some node would be
over its capacity after the repair. Convergence is then demanded again. It does not check that this node is the reason, so it could hide a stall that freeing space happens to end.

| Test | The change | Why |
|---|---|---|
| `sim`: small nodes | Three seeds in eight had small nodes, which were enlarged at the first healing. A third now have small nodes that stay small, with workloads that fill them | The enlarging hid every stall that lasts ([finite-space.md](finite-space.md)) |
| `sim`: `demand_answers`, in those seeds only | excuses a write whose majority has no room, and what overlaps it | C11 and C3 allow exactly these. The two scenarios with small nodes still demand every answer |
| `sim`: `exhaustion.rs`; `model`: `lacks_headroom`, `is_at_a_limit` | added after seeds and walks had stalled | They let the operator act, or a walk end, at the stated limits of C11. These stalls are real. Each use is counted |
| `sim`: convergence with a lost node; the drain | space is first freed for the lost node's replicas; a drain may end with no ample node left | The first versions demanded a copy for which no node had room |
| `sim`: progress while writes stall | a cancelled write counts as progress | One seed cancelled a chain of abandoned cross-chunk writes one at a time, about 1.4 s each, for over a minute |
| `sim`: the limit on trims | also applies to a trim that has timed out and goes on | Seed 5,001,388 stalled at that limit with such a trim |
| `sim`: what the fixed seeds must reach | a drain with a full replica is not among it | It was listed at first, and 400 seeds do not reach it. `full_followers_do_not_block_a_drain` covers it on real processes |
| `model`: a change of members while full | is demanded only if two of the target have ample space | A group rightly keeps a voter whose removal would leave one complete replica |

These followed once the remaining stalls had been examined. An independent review read them against the code. It found that no assertion was dropped,
and that each excuse applies only after a full wait and is followed by the same demands. It found three excuses wider than needed, and
they were narrowed: two now ask for voters, and the one for a suspect in term 0 is given only just after a recovery. A second review noted that this last one
now comes after 15 s and for any chunk, and that the excuse for short trims still counts learners among a chunk's holders. No document stated that stall, and
[C16](../docs/guarantees.md#c16-bad-metadata-causes-no-wrong-answer-and-no-deletion) now does.
A third review made the excuse for short trims count only voters. It could apply although two of three voters had room, if a learner had none.
A fourth agreed: the majorities are now those of the protocol. While a fourth voter replaces the third, the excuse also applies if only one of the two sets
of three lacks a majority, which is a little wider than before and is right, since a trim needs both. The excuse still needs a replica without headroom.

The model's new count of copies has an exception of its own, for two replicas that a loss has left incomplete. [proof.md](../docs/internals/proof.md) states it.

| Test | The change | Why |
|---|---|---|
| `sim`: the limit of two full replicas that are both behind | The second counts as behind if it lacks a write, and not only while it receives a copy | An incomplete leader sends no copy. In seed 2,005,580 the only complete replica that was up had 152 KiB of room for 544 KiB of committed writes |
| The same limit | It also applies if the third replica, the only current one, is damaged | `docs/guarantees.md` stated this limit, and the simulator lacked it. In seed 2,005,952 no replica could supply the damaged block that the copy needed |
| `sim`: stopping the manager while a node is broken | It first waits until every other node has accepted its orders, and not only received them | In seed 4,050,956 a node refused orders that crossed its report, so it never made its replica and the chunk had no majority. The manager must now be seen to send them again |
| `sim`: a stall of 60 s after a damaged store failed to open, in a chunk with a suspect | The operator vouches for the other disks, as already happened after a storm | C9 says that such a chunk waits for the operator. In seed 4,061,467 the store was lost in the restarts that follow a storm |
| `sim`: the vouching that follows a recovery of the metadata | It includes a node whose replica is a suspect in term 0, if another voter has lost its store. This holds in every seed, and not only in those that are short of space | In seeds 83, 4,191,103, 4,200,571 and 8,425,000,023 a founder had never made its replica, so the recovery made it a suspect, and another founder's store was lost. |
| `sim`: the excuse for a lost store, and the one for short trims | now apply only to a chunk that an unexcused request waits for | Stricter. An independent review asked for it |
| `sim`: the limit on short trims | A full replica that lacks a write counts as unable to store a trim while another is incomplete | This is the stated limit of two full replicas that are both behind. In seed 4,130,811 that replica had 164 KiB of room for 303 KiB of writes, and held the only second copy of older ones |
| `sim`: a round begins by making a volume if there is none | added | The operator may have deleted the last volume at a limit, and the next fault then crashed the simulator. No run that had a volume changes |
| `sim`: every limit that blocks a volume | Stricter. An unexcused request must wait for that chunk, the full and the incomplete replica must be voters, and a replica that has every write in its log is not behind. The volume is deleted only if undamaged replicas hold all its applied writes | An independent review found that any chunk at a limit excused a stall anywhere, and that deleting the volume could hide a loss |
| `model`: C1 | Stricter. Every applied entry must stay durable on two members after every step | It was checked only when the entry was first applied |

## Changed with the paged index
These came with format 3 of the store ([paged-index.md](paged-index.md)). An independent review found them as strict as before. No test was
removed and no assertion was dropped. The seeds are the same, but each now runs a different history, since the store issues different I/O.

| Test | The change | Why |
|---|---|---|
| `store`: `the_store_matches_its_twin_through_every_fault`, the walks in `check_maps` | When a step of `extents` or `changed_since` does not advance, the test turns the event loop and asks again. It fails if the store is then idle. | A walk now stops at a leaf that must be read first, so the old loop would never have ended. The results are checked as before, but background work may now run between steps. |
| The same test, its settings | Each seed has 1 GiB, 0, 8 KiB or 64 KiB of index memory, in turn. One seed in five has a file system that cannot allocate. | Its chunks are too small to fill a cache of the default size, and growth by zeroes is now only the fallback. So 15 of its 60 seeds have ample memory, where all had. |
| The same test, what it must reach | Eleven cases three times each, not ten. The new one is more than ten reads of leaf pages between two faults. | It shows that pages are read. It counts the reads made while the store opens too, so it does not show that one was evicted. |
| `sim`: every node | has 0, 64 KiB or 1 GiB of index memory, chosen from the seed and the node's id without drawing a random number | Reads, copies and the scrub then meet leaves that are not cached. |
| The virtual drive | has an allocation, modelled as an unsynced write of zeroes to its last sector, and can be made to refuse it. It reports its free space. | The store now grows by allocating. The model has no cost for the first write to allocated space, and that write cannot fail for lack of room. |
| The store's benchmark | Its two disks report free space: that of the real disk, or an unlimited amount. | The `Disk` trait now requires it. |

## Changed with the repairs to old disk copies and to confirmation
An independent review found these as strict as before. The growth test's last seven seconds are covered by the new test that its row names.
It also read `wire/tests/frames.rs`, whose forged prefix gained the word of flags and the new version, and whose assertions are unchanged.

| Test | The change | Why |
|---|---|---|
| Scenario `holes` | The second follower also misses a large write in each chunk, and the leader can open no new connection to either follower. Every earlier step and assertion stays. | It did not always make the hole that it asserts. On a busy machine every append is late, and the leader repeats it on the spare connection. The second follower then has a whole log, wins, and has nothing to fill. With six clusters on four cores the old form failed 4 runs of 18, each with `filled=0 skipped=2` in all eight elections. The new form passed 18 of 18 against the same binary, and in five of those the large write was the only hole filled. |
| `manager`: `a_growth_during_a_move_to_a_silent_node_needs_both_replicas_that_stay` | The volume must be unconfirmed after 3 s, not 10 s. It now also checks that the move is kept. | From 3.5 s on the manager calls such a move off. `a_move_that_keeps_a_volume_unconfirmed_is_called_off` takes over there, and demands that the volume stay unconfirmed until the group has committed that. |
| `manager`: the model of a group | reports a new target's generation and its learner at once, and a node reports the whole version that it obeyed | A real group and a real node do so, and confirmation now depends on it. |
| `sim`: every seed | fails if a peer refuses a node as an old copy | The seeds are the same, but each runs a different history, since nodes draw one random number fewer and save their peers' trust ids. |

## Changed with layers
No assertion was dropped or loosened, and an independent review agreed ([layers.md](layers.md)). It noted that in a round with lost pages the new tests
accept damage anywhere, and not only under those pages. Wrong data still fails them.

| Test | The change | Why |
|---|---|---|
| `store`: `the_store_matches_its_twin_through_every_fault` | Each run ends by removing every chunk, and no block may then be in use beyond the journal's. Its seeds draw the same random numbers as before. | It had no check for leaked space. |
| The same harness, in three new tests | In a round that has lost pages, a read may report damage and no image is taken. While sectors give errors, the store has 2,000,000 turns to come to rest, not 100,000. | A page that gives errors is read 3,000 times before it is given up. The old test never loses a page, so none of this applies to it. |

A later independent review narrowed the first allowance. Damage is accepted only if a page was really hit, never in an entry, and never in a sector that was
written after the last page was lost. The model cannot tell which leaf a page belongs to, so `index.rs` checks the exact extent of the damage. The review
found the 2,000,000 turns needed. A loop that ends when the page is given up can hide in them, and `background.rs` counts the reads to exclude that.

## Shared hosts must be asked for (bug 9)
`replicas_share_a_host_only_where_there_are_fewer_than_three` now sets `allow_shared_hosts`, since its volume on one host is otherwise refused.
Its assertions are unchanged. An independent review agreed: the refusal has a test of its own.

## Changed with keyed checksums and margins
| Test | The change | Why |
|---|---|---|
| `store`: `space.rs` and the model; `sim`: capacities | Every size of a file, and every limit of a file system, is 7 MiB greater. | The margins come on top of the capacity. The stores have as many blocks as before. |
| `store`: `garbage.rs`, and the search for a leaf's page | They compute the keyed checksums. The shortened file lacks its last 2 MiB. | The format changed. |
| `store`: `a_leftover_superblock_does_not_make_a_store_of_foreign_data` | The foreign data also covers all that follows the second superblock. | The journal now lies there. |
| `store`: `an_unreadable_page_does_not_slow_the_writes_to_other_leaves` | It compares the sums over 16 seeds instead of one run, with the same limit. | One run is mostly noise: over those seeds the ratio was 0.3 to 1.3 before the change and 0.6 to 1.8 after it, and that of the sums 0.89 and 0.92. |

An independent review found the first three as strict as before. It confirmed that single runs of the last are noise (0.7 to 1.4), but a sum could hide one slow
run. The test now also compares single runs on drives of constant latency, where the ratio is 1.00 to 1.04, against a limit of 1.1. It fails if the unreadable
leaf's changes count towards the budget, and if the first or every read error pauses the index.

## Changed with the follower's refusal to be cut short
| Test | The change | Why |
|---|---|---|
| `model`: healing | A group that stalls at a limit of C11 is given room and must then pass every check. Before, the run ended there. While a replica is incomplete, the loss of each disk is tried first. | Stricter. The excuse could hide a chunk that had been destroyed. |
| `model`: healing | Packets are delivered between breaking a host's copies and its timeout. | Breaking a copy makes the leader forget that it has heard the follower, so at every timeout it had heard nobody and never withdrew. No real timer is so aligned. |
| `model`: `is_at_a_limit` | It no longer excuses a rollback beside an incomplete replica that is ahead of every complete one. It now excuses two voters that are both full and behind, of which one was rolled back. | The first passed chunks that had been destroyed. The second is a stated limit of C11, and now waits for room: the rolled-back voter used to be cut short and cleared while what it had forgotten was on one disk. |
| `wire`: `forged_prefix` | has version 3 | Acks, notices and the end of a copy that is cut short have new fields. |
| `model`: copies | A block may use the headroom when `copy_may_use_headroom` says so, and a receiver with no more than its headroom counts as lacking room. | The node does both. The seeds are the same, but those that are short of space run different histories. |
| `model`: `an_untrusted_replica_that_has_caught_up_lets_the_copy_to_a_full_voter_be_cut_short` | The copy's blocks are held back and the copy is paused by hand. The assertion is the same. | The copy would now finish in the headroom. |
| `consensus`: `a_term_whose_start_the_leader_has_forgotten_is_restored_whole` | Removed with the function that it tested. | A leader no longer forgets a term that an incomplete replica needs. `scenarios/old_terms.rs` tests that. |

The review of the model's changes is [below](#changed-with-the-trial-loss-of-each-disk). Another found that `forged_prefix` differs only in its version.

## Changed with the refusal of duplicates ([bug 6](bugs/06-waiting-clones.md))

| Test | The change | Why |
|---|---|---|
| `disks`: `a_copy_on_another_machine_waits_for_the_original_which_stops_once_it_is_replaced` | It is now `a_refused_copy_replaces_the_original_only_if_told_to_and_the_original_then_stops`. The copy must exit and stay refused, and takes over only with `--replace`. The rest is the same. | It demanded the bug: that a waiting copy takes over when the original is paused. |
| `manager`: `strangers_are_turned_away`, `a_copy_of_a_disk_is_refused_while_another_runs_or_once_another_has_run` | The newcomer asks until it is no longer told to wait, and a blank disk gets `Duplicate` in place of `NodeIdTaken`. The copy's answers are the same. | One heartbeat no longer decides. |
| `manager`: `marks_left_and_taken_all_at_once_are_each_handed_out_once` and the other tests that take a mark | Each request names the disk and a run of its own. | A run that repeats its request is now given the same mark again ([bug 7](bugs/07-late-requests.md)). |

An independent review agreed. The first demanded what bug 6 forbids, and keeps its other assertions. In the last, distinct runs still get each mark once.
But `a_deposed_manager_gives_no_answer_that_stores_nothing` had become looser unnoticed: its attach and its delete ended at the new first read, and its request
for a mark now stores something. It sends those three directly again.
A second independent review agreed with that stricter form, and with that of `any_run_of_faults_on_full_nodes…`.

## Changed with the simulator's stalls
| Test | The change | Why |
|---|---|---|
| `sim`: every seed that is short of space | At the last stated limit of C11 the operator gives every node ample space, and every request must then be answered and every byte read back. The volume used to be deleted. The conditions of the limits are unchanged. | Deleting it proved less. |

An independent review found it stricter: the check for lost writes stays, and the answers and the reading are new. A node whose store is enlarged is restarted,
so the test does not show that room alone ends the stall.

## Changed with the limit on a node's replicas
| Test | The change | Why |
|---|---|---|
| `manager`: `a_standby_takes_over_with_everything_that_was_decided` | It has 15 nodes instead of 3, and waits for the sum of their assignments instead of one node's. | Three nodes may no longer hold a volume of 8,192 chunks. |
| `parvol`: `scattered_trims_do_not_kill_full_nodes` | The volume has 32 chunks instead of 205. The nodes and the 150,000 trims are the same. | Nodes of 16 MiB may hold no more, and the trims never reached the other chunks. |
| `sim`: the seeds that are short of space | The allowance for each replica's metadata, and the capacity that the manager asks for it, are a 16th of those that ship. The capacities and the checks are unchanged. | A store of 4 MiB could otherwise hold only eight replicas, and these seeds give it more. `node/tests/scenarios/hostile` fills nodes with the values that ship. |

An independent review found all three as strict. The standby must still hand out three assignments for every chunk. The 150,000 trims, 2 MiB apart,
end at 303 GiB, inside the smaller volume. The simulator's allowance is still more than the none that it had, and a smaller one makes an overrun of
the journal likelier, so it can hide none. No seed that is short of space runs the allowance that ships; only the tests on full nodes do.

## Changed with the trial loss of each disk
| Test | The change | Why |
|---|---|---|
| `model`: `may_lose_data` | A disk that is rolled back to an image of an incomplete replica counts as a loss until its copy has finished, and no longer only until it is cleared. | The rollback itself took its blocks, and no rule could have kept them. `status` says degraded throughout, so a second loss is outside the guarantees. Walk 2,000,018,922 failed its trial that way. A replica that the protocol makes incomplete still counts as whole. |
| `model`: `is_at_a_limit` | It also excuses a rolled-back host that has no room, while the lineage is overgrown. The run must still pass once there is room. | That wait is deliberate, and a stated limit of C11. Only the new walks reach it, by allowing a lineage 3 or 8 items in place of 8,192 (2,000,001,981). |

An independent review checked these two and the model's other changes above, and narrowed three.

| Test | Verdict | Now |
|---|---|---|
| `is_at_a_limit`: two full voters, one rolled back | An excuse for a stall that C11 forbids. It also counted learners and removed replicas. | Removed. No walk of `make prove` needs it, and the stall is [open bug 76](bugs/76-two-full-followers.md). |
| `is_at_a_limit`: an overgrown lineage | The same, but one walk of `make prove` reaches it, and the wait is what keeps the second copy. | It needs a serving leader and one of its voters, and the stall is [open bug 78](bugs/78-overgrown-lineage.md). |
| `may_lose_data` | Right if the rollback took blocks. It also spared a replica that had never had them. | The image must lack blocks that the disk once had. |
| Healing, copies, the scenario of the suspect that has caught up, the removed test of `consensus` | As strict or stricter. | Unchanged. |

That review also made the trial loss of a disk go on recording elections. It used to check the blocks of the last leader from before the trial, even once that
was deposed (walk 2,000,003,364), and those of no later one. It now checks the latest leader's, as every other run does.

A second independent review agreed with all four changes. The trial now also fails if a term has two leaders, and a run that is a black box from its start is unchanged.
`may_lose_data` spares fewer replicas than before. The excuse that is left in `is_at_a_limit` no longer asks that the rolled-back voter be behind, but it needs a serving leader
that refuses requests for its lineage's sake, and the run must pass once there is room.

## Changed with the order of NBD commands
| Test | The change | Why |
|---|---|---|
| `faults`: every scenario that asks which node leads a chunk | It waits until the manager names a leader, instead of failing if it names none at that moment. | The answer only chooses the node to strike. `longest-writes` failed there in one of about 35 runs, two seconds after the old leader had restarted, when the lead is handed back. The checks of service are unchanged. |

An independent review agrees, and found no regression. It restarted a node five times with 161ab0e and five times with the new code, and polled
`volume show`. With both, the manager sometimes named no leader for under 0.1 s, about 2.6 s after the restart, as the lead was handed back. A chunk that
stays without a leader still fails the scenario.

## The drain beside full followers
`full_followers_do_not_block_a_drain` failed now and then on a busy machine. It assumed that the only spare node is given node 2's replica. But if node 3 fills one
write earlier, the manager rightly moves that replica first, since it is behind, and the drain then has nowhere to go. With 2 MiB more on node 2 the old test stalled in
4 runs of 4. In that case alone the test now adds a fifth node. One follower must still be replaced while both are full, and the other demands are the same.

An independent review agreed.

## Changed with the audit
| Test | The change | Why |
|---|---|---|
| `faults`: the checker | After a violation it also tries, as having vanished, each trim that timed out and was in flight with the read. Every order is still replayed. | It rejected a right history ([bug 73](bugs/73-checker-guesses-a-trim.md)). |
| The audit's new part `slow-disks` | Its election on disks of 128 KiB a second became the part `slow-elections`, with the same bound and no repair. | With `repair_wait` at 5 s, copies began, one piece of which takes such a disk 8 s. A write then waited over 25 s, and two chunks had no leader. Watched for 90 s outside the audit, the longest wait was 40 s, and 8 s on disks of 1 MiB a second. |
| The audit's new check of health | "Unavailable" while no request waits half a second is a violation only in three samples in a row. | One sample caught an election of 0.1 s, during which the chunk really had no leader. |
| The audit's new check of errors | `ESHUTDOWN` is allowed once the gateway has been sent SIGTERM. | nbd.md says so. |

An independent review checked all four.

| Test | Verdict | Now |
|---|---|---|
| The checker | As strict. Only a trim that was not acknowledged may vanish, and a history passes only if the whole of it is then explained. | Unchanged. |
| `slow-disks` | The split hid a fault of the system. A sound majority goes on serving, but a chunk that needs the slow disk waits without bound. | It was [bug 90](bugs/90-copy-on-a-very-slow-disk.md), which has been fixed. |
| Health | Right, since a report stands for a second. A false "unavailable" that lasts under three samples goes unseen. The check of "ok" is unchanged. | Unchanged. |
| Errors | Looser than its reason. After the signal it allowed every error, and health went unchecked. | Only `ESHUTDOWN` is allowed, and a planted `EIO` is caught. |

A second independent review agreed that the last is stricter. The signal no longer ends the checks of errors and of health, and excuses only an `ESHUTDOWN` that comes after it.

## Changed after a long soak
| Test | The change | Why |
|---|---|---|
| `sim`: freeing space by replacing a volume | The new volume must be made within 60 s, not at the first attempt. | One seed asked a manager that had started 0.2 s earlier, and was refused. |

An independent review restarted the simulator's manager and asked at once. It refused with `TooFewNodes` until two nodes had reported, in five runs of five. A real manager
holds requests back while it warms up, but the simulator calls its decisions directly. So the old test was wrong. The new one accepted any refusal for a minute, and
now accepts one only while the manager is warming up.

## The simulator's wait before it stops the manager
That wait now has the time that a repair has ([bug 93](bugs/93-long-repair-taken-for-a-stall.md)). An independent review agreed that the old limit was wrong:
nothing promises a moment without orders during a repair, which partial failures can now start before this step. It is part of the set-up, and every demand that follows it is unchanged.
A second independent review agreed. A refusal at any other time fails the seed at once, as it did at first, and the volume must still be made.

## The simulator's wait before it replaces a volume
While the manager counts fewer than two nodes as up, the simulator waits for the first reports of the nodes that run before it asks for a new volume
([bug 104](bugs/104-new-volume-before-the-first-reports.md)). Nothing promises a new volume while two of three nodes count as down. The assertion on a refusal is unchanged.
An independent review agreed that the old test was wrong, and that this one is as strict. The wait ends once every running node has reported, so a manager
that still counts too few fails the seed as before, and a node that never reports fails the wait.

## The test of bug 102
`known_issue_two_voters_that_have_just_joined_elect_nobody_after_the_third_is_lost` replayed a seed, which any change could send on another course.
`a_voter_that_missed_a_move_elects_a_newcomer_that_is_already_leaving` builds the same state by hand, and demands service within 10 s where the simulator waits for 60 s.
An independent review agreed that it is as strict, and saw it fail when the node ignores the leaving members.

## The walks' trial of a blackout
The model's walks also try the loss of each disk during changes of members ([bug 108](bugs/108-voter-promoted-twice.md)). An independent review found that
this only adds a check: the trial runs in a copy of the world and draws no random number, so every seed takes the course that it took before.

## The seed of bug 99
The test that replayed one seed and was expected to fail is gone, since the seed now passes. The scenarios in `node/tests/scenarios/giving_way.rs` replace it,
and demand an answer within 15 s where the simulator waited for 60 s ([bug 99](bugs/99-suspect-leader-that-cannot-copy.md)).
An independent review found the replacement as strict: the seed passes, and the three scenarios in which a leader must give way fail without the fix.
The one on saturated disks allows 20 s. Bug 98's test keeps its assertion and its limit, and fails without its fix too.

## Changed after a run by an ordinary user on a new machine
| Test | The change | Why |
|---|---|---|
| `a_clients_connection_outlasts_an_outage_that_ends_a_link_to_a_node` | Its client runs as root. | The kernel refused an ordinary user's filter on a TCP socket. |
| `every_recipe_works_as_written` | The `root` function of operate.md also searches `/usr/sbin` and `/sbin`. | `fstrim` is not on an ordinary user's path. |

No assertion, limit, timing or workload changed. An independent review agreed that both are as strict as before. The client runs the same script with the same
arguments, and its exit status still decides the test. The recipes run the same commands, and the two directories come last in the path, so they hide no program.
The other change of that run only installs the C compiler.

After a step has failed, `every_recipe_works_as_written` now also kills every parvol in its directory, as root. An ordinary user's signal did not reach the mount,
which then held up every `sync` on the machine. This comes after the verdict, which it does not change.

## The calls of a dead node in the simulator
A call that has not reached its peer when the node's process ends is now dropped, as TCP drops it ([bug 110](bugs/110-call-of-a-dead-process.md)).
No assertion has changed. A seed in which a node dies during a handshake has another history than before.

*Independent review: the simulator was wrong, and it is as strict as before.* A process writes only once its handshake has been answered, and that answer
comes from the peer's listener of that time. So its hello cannot reach the peer's next process. Calls that were made still deliver after the caller's death.
Neither version models a call whose last handshake packet is lost, so that the same listener accepts it after a call of the caller's successor. By a reading
of the code, that successor would then stop and catch up at its next start, if it was restored from an image that predates the caller. TLS rules this out.

## The tests of bugs 70, 72 and 81
Each `known_issue_` test became a plain one with the same assertions, and `successors.py` gained cases and a TLS mode. An independent review found
all of them as strict as before. `successors.py` runs every earlier case unchanged without TLS.

## The audit's part `hot-rebuilds`
As first written, it limited only the new replica's disk, to 30 and to 15 MiB/s, and the second failed. That is [open bug 114](bugs/114-copy-to-a-much-slower-disk.md),
which has a test of its own. The audit provokes no known issue, so the other disks are now limited to three times that rate. This is less strict than the first version, and its bounds are unchanged.
An independent review found that the first version was right, and that the second does not replace it. The case that it showed stays in `make test` as bug 114's
expected failure, and [the audit's verdict](audit.md#the-last-runs) counts promise 57 as broken in that case.

## The test of bug 118
`a_slow_leader_does_not_give_way_to_a_voter_whose_paths_are_down` now copies 32 pages instead of one, which [bug 120](bugs/120-copy-beside-a-high-latency.md) had prevented. Its limits and assertions are unchanged.

## The manager's test world after a recovery (bug 116)
`recover_from` keeps the world's policy, where it used to take the default. An independent review found it as strict: the tests that called it before use the default policy.

*Independent review: it is as strict as before.* It needs a longer copy within the same limits. It fails without the fix of bug 118, and also if the follower
gives up its pass when the leader recovers. The version with one page was not wrong, and passes too.

## The tests of bugs 119 and 121
The body of `a_node_that_restarts_on_a_full_file_system_promises_no_room` moved into a function that it shares with the test for a file system that cannot
allocate. An independent review found it as strict: its one new line sets what was already the drive's default. Bug 121's setup likewise moved into a function, and another review confirmed that it is unchanged.

## The model's `take_room` (bug 123)
A leader's belief of another node's room now stops at zero, where taking more than was left used to panic with an overflow.

*Independent review: the old rule no longer fits, but the change was wider than needed.* Short trims that already have a slot were always sent without room. Now that they
are counted, they can exceed what is left, and the random walks fail with the old subtraction. A real node's `Credit` stops at zero too. But the overflow also caught a
write that took room which was not there, so an assertion now checks that again. A demand for headroom stays unchecked, because the model cannot tell which part of it is for trims.

## The test of bug 125
Its expected failure replayed one seed of the simulator, so any change to the code could end it without fixing the bug. A scenario with the same name in
`node/tests/scenarios/suspect_and_full.rs` replaces it. It waits the same 60 s, and three tests with the same setup check the state of the stall and what ends it.

*Independent review: the old test was wrong, and the new one is as strict.* The seed passes since the fix of bug 127 although bug 125 remains, so the old test would have
reported a fix that was never made. The scenario fails for the stated reason: if a suspect is cleared without waiting for the full voter to join, its read is answered.
The old test also matched the state in the simulator's report. The three tests beside the new one assert that state: a suspect, a full follower and a leader that does not serve.

## The choice of ports (bug 128)
The harnesses now hold the ports that they choose. No assertion, limit, timing or workload has changed.

*Independent review: the harnesses were wrong, and the tests are as strict.* Two tests could be given one port, which says nothing about the system. A held port refuses
connections as a closed one does, and a server that is still listening still keeps its successor from starting. Both new tests fail if the ports are released.

## Tests that could fail by chance
These were found by reading the tests on real processes, and by running them many times on a busy machine. Only the recipe for full disks showed a fault of the system.

| Test | What was wrong | Change |
|---|---|---|
| The `etcd::` tests in `manager/tests/stores.rs` | They let go of etcd's ports before etcd had bound them, and the kernel could give one to another test. In one run of ten, an etcd never answered. | The ports stay bound until the test ends. |
| `a_manager_keeps_each_role_to_its_own_business`, `only_a_node_speaks_as_that_node` | A manager refuses a role before it reads the body, and closes the connection if the body has not come. The tests sent their next call over that connection, and unlike the commands they never repeat a call. In a loop, 33 of 12,000 calls failed so. | Each call has a new connection, and none of 12,000 failed. Each must still be refused at its first attempt. |
| `Mount::ends` in `mount.rs` | It checks the log's last line. When other tests' writes stalled the disk for a second, that line was the notice of the stall. | It skipped the two notices of a stall. The review below undid that. |
| `no_name_reaches_a_terminal_unescaped` | It took unknown health to mean that the owner was missed, but a change of leaders causes that too. | It first waits until `status` names the owner. |
| The scenario `health-of-cut-off-manager` | It made the same mistake, and so found node 1 still `up`. | It first waits until node 1 is no longer `up`. Its state must then be `unknown`, as before. |
| The tests in a browser | The browser's log must be empty, but on a machine without a network Chromium's own start page writes to it. | They leave the start page and empty the log before they load the dashboard. |
| `successors.py` | The timeout of 0.2 s that ends a send to a full socket stayed on the socket, and so also limited the wait for replies. | The socket gets its timeout of 60 s back, which every other wait for a reply has. |
| `a_resync_trims_before_it_writes`, `it_follows_a_failure_and_its_repair_under_load`, the test of a guest's disk | They read a chunk's leader once, and during a hand-over the manager knows of none. | They wait for a leader. |
| `one_full_node_does_not_stall_a_half_empty_cluster` | It expected node 1 to lead four chunks as soon as the cluster was healthy, but any replica may win the first election. | It waits for that, before the part that it tests. |

The last three rows were found by reading, and have not been seen to fail.

The last recipe for full disks in operate.md added one node and then waited for the cluster to settle, which on a busy machine it did not in 8 runs of 37. One node of 256 MiB
stayed full, and the other two, at about 160 MiB, seem to have had just too little room for one more replica of 64 MiB. The manager moves no replica to make room for another, and `status` said that repair was blocked and to add a node.
The first change added a second node, which was less strict. The review below replaced it.

Other tests failed while the machine was so overloaded that a write to its disk took seconds. They are unchanged, because only longer limits would help.
A restarted manager took longer than the 6 s that `status` waits, a stopping node got no answer within 3 s and so left no mark, an `umount` took over a second and the mount
called itself busy, and the nodes of `a_standby_takes_over_with_everything_that_was_decided` counted as silent.

*Independent review: two changes were less strict, and are undone. The other old tests were wrong, and the new ones are as strict.*

- **`Mount::ends` is as it was.** Skipping the notices let a healthy mount stall for any length of time. The old check failed only on the overloaded machine, like the tests above.
- **The recipe adds one node again, and the cluster must then settle.** Its old sizes met bug 133, as the second review below found. The file fills chunks with 64, 64, 64, 56 and 32 MiB, so some small node must hold
  220 MiB, which is just more than the manager moves to a node of 256 MiB. It settled only if the node that was left with that much already had it, and stayed degraded in 4 of 7 runs on a busy machine.
  The small nodes now have 272 MiB, which the file still overfills, and 36 of 36 runs settled.
- The tests of roles still demand each refusal at the first attempt. The browser's log is emptied before the dashboard loads, so it keeps all that the dashboard writes.
  The timeout of 0.2 s in `successors.py` was no part of what it checks. The waits for a leader, a missed owner and a missed node come before assertions that are unchanged.
- The failures that are put down to overload show no wrong answer and no lost write. Each is a fixed wait that ran out. One message misleads, though: during an `umount` that is
  merely slow, the mount says that it is busy and advises stopping what uses it.

*Second independent review, of the recipe's larger nodes: the old test was right, and the system is wrong.* A node of 256 MiB takes about 226 MiB, so the 220 MiB fit. In eleven
runs that settled, the fullest node held that much and still had over 5 MiB of room. The manager does not use that room, which is now [open bug 133](bugs/133-last-twentieth-of-a-node.md).
With 272 MiB the recipe asserts the same, but its workload is easier and avoids the bug. That is acceptable only because the bug's expected failure now makes the old demand, and does so in every run.
Whoever fixes the bug should give the recipe its 256 MiB back.

In one of about 30 runs of that review, most of them with six clusters on two cores, the first recipe for full disks waited without end for its space. ext4 had freed the file's blocks only after `fstrim`:
a second `fstrim` trimmed them, and the nodes freed the space at once. The killed writer may still have had the file open, although that was not shown.
The recipe now waits for the writer to end before it removes the file. That removes no check, and adds one: the writer must end once the reserve is released, as the page says.

*Independent review of that wait, by reading: the old recipe was wrong, and the new one is as strict.* `kill` returns before its target has ended, and ext4 frees no block of a file that is open, so
`fstrim` could come too early on a correct volume. No limit, size or later step has changed, and `|| true` discards only the exit status of a killed process.
The wait cannot hang while the volume takes writes: it names one process, which needs no deletion or trim to end, and it follows the release of the reserve. It can hang if the reserve runs out
while the writer is blocked in ext4, but `rm` or `sync` would then have hung too. The test fails after 90 s in that case, as before.
The recipe then passed 8 runs of 8, which is too few to show that this race caused a failure of one run in 30.

Five runs of `successors.py` also failed on the busy machine, with "the old write undid its successor's". All five were in `replies_read_during_a_pause`, the test of bug 126, within one minute
after a rebase had brought that test to a binary without the fix. At 760372a, on a busy machine, it passed 90 runs of 90 without TLS and 90 of 90 with it. Its expected failure failed as stated in 60 runs of 60.

## The simulator's creation of a volume when none is left (bug 131)
It now ends the drains first, if they leave fewer than three nodes.

*Independent review: the simulator was wrong, but the proposed change was wider than needed.* No volume can be created on two nodes, so the old loop demanded the impossible.
The proposal ended all drains after any refusal, which would have hidden a manager that refuses while three nodes serve. The review narrowed it to the case above, and
made a lasting refusal a failure where it was a hang. A run in which the drains leave three nodes makes the same steps as before.

*Second independent review, of the narrowed change: the old simulator was wrong, and the new one is as strict.* It ends drains only while no volume exists and fewer than three nodes serve,
so no data or request is affected. The old loop checked nothing there and could only hang. No check or excuse has changed, and a lasting refusal now fails the run.

## Deleting a volume without a terminal (bug 165)
`deleting_asks_at_a_terminal_and_nowhere_else` required the bug: it deleted a volume from a script without `--yes`. Its successor keeps its other checks, and requires a refusal.
Every other test that deletes a volume, and `make scale`, now passes `--yes`.

## Three log lines that the simulator's seeds must reach
`sim/tests/seeds.rs` names them by their text. They now say "resync" for "copy" and "repaired" for "mended". The same three places must be reached.

## Tokens and stores in memory (bugs 176 and 177)
- `manager/tests/volumes.rs` gave owners with different names one token, which is now refused. Each name has its own. No assertion has changed.
- `a_filling_cluster_warns_and_then_its_stalled_volume_is_unavailable` required no warnings and then at least three. It now leaves out the warning that the stores are in memory, and requires none and then exactly three.
- `tmpfs_works_and_admits_that_it_is_not_durable` asks `volatile_backing`, which has replaced `DirectDisk::is_durable`.
- The node configurations of `faults`, `scale`, `bench`, the audit and the recipes set `allow_volatile_store`.

## A mount that is taken over (bug 168)
In `a_mount_that_is_taken_over_or_killed_loses_nothing_that_was_synced`, the test's own process holds a file open for writing, and the mount now kills such a process.
Its first mount therefore has `--on-fence wait`. No check has changed. The default is tested in `parvol/tests/mount/loss.rs`.

## One NBD connection writes at a time

C3 [changed](one-writer.md), so the tests of the order of arrival were replaced.

| Test | Change |
|---|---|
| `nbd/tests/gateway/order.rs` | Replaced by `order/one_writer.rs`, `hung_up.rs` and `shared.rs`. The four `known_issue_` tests are cases of plain ones. Tests that an older connection's write is served after a newer one's, or in its order of arrival, are gone. |
| `a_write_that_waits_at_a_half_close_does_not_undo_a_later_one` | Shared. The waiting write that overlaps nothing is now refused too, and must not land. |
| `full.rs`; in `misbehaviour.rs` the flood, the disconnect and the strangers; the mangled stream in `fuzz.rs`; fio's four jobs; the trim beside a waiting writer; `faults`; `bench` | They write on several connections, so they use a shared export. No assertion changed. |
| `successors.py` | The old client may be closed instead of answered. `late_write` is new, the split write is no longer an expected failure, and the case without signals is gone. The cases that close also run with `--shared`. |
| `nbdinfo_sees_every_feature_and_a_blank_volume_of_two_terabytes` | Expects no `can_multi_conn`. |
| Five tests of arrivals in `io/tests/linux_net.rs`, and one of positions in `tls/tests/shield.rs` | Deleted with the code. |
| The audit's `clients-*` and `pauses-*` | The load uses `--shared`. Clients that close are tried with and without it. Those that wake, half-close late or die silently are tried without it, and only with a successor that writes. No pause may now refuse a successor. |
| The audit's checker | It failed `clients-*` for the `EPERM` that an older connection's change now gets. It allows that only without `--shared`, and after a newer connection has sent a change. |

## The manager's tests, without clean marks

| Test | The change |
|---|---|
| `a_deposed_manager_gives_no_answer_that_stores_nothing` | Its two questions about marks are gone. A caller that knows both managers ended by taking a mark, and now ends by deleting the volume that the deposed one does not know. |
| `a_mark_that_a_backup_brings_back_is_not_handed_out` | Now `a_backup_that_a_node_has_shown_to_be_old_stays_refused`. The decision that the backup lacks was the taking of a mark, and is now a new volume. |
| `marks_left_and_taken_all_at_once_are_each_handed_out_once` | Deleted with the marks. |

## Every start is untrusted: the tests on real processes

C9 and C12 changed: two voters serve alone only if neither has had a break, or if the owner vouches with a manager.

| Test | It asserted | Why that is now wrong | What asserts as much now |
|---|---|---|---|
| `commands`: `a_takeover_names_the_chunks_that_it_waits_for` | The takeover ends when the second node restarts | No owner can vouch | It waits, logs the command, and ends after that |
| `commands`: `dev_comes_back_without_a_node_that_cannot_start` | Degraded at once | Both others restarted, detached | `dev_starts_without_a_node_that_cannot_...`: dev logs the command; then degraded, and the data is read |
| `copies`: `an_old_copy_that_reaches_no_manager_is_refused_by_a_peer` | The old copy exits | It starts under a new trust id, so it is untrusted instead | `..._does_not_vote`: a read gets no answer for 5 s, and later the right one. Every test of an old copy now has that read |
| `copies`: `two_copies_do_not_run_at_once_on_one_machine` | The witness's lock refuses the copy | There is no witness | The manager refuses it, it never serves, and the original runs on |
| `copies`: `every_copy_of_a_closed_store_waits_for_a_manager_unless_told_not_to`; `healing`: `a_node_does_not_touch_its_disk_while_a_manager_may_still_vouch_for_it` | A stopped node waits for a manager to take its mark back | There is no mark | Deleted. `without_a_manager_any_one_failure_...` starts such a node with no manager, and the test of bug 45 shows that it does not vote |
| `copies`: the `known_issue_` test of bug 39; `healing`: `after_a_power_cut_a_machine_waits_for_the_operator_and_status_says_so` | A clean shutdown keeps the vote; an attached volume waits | The reverse of each | `after_a_power_cut_or_a_shutdown_...` and `an_attached_volume_serves_again_...`, which read all data back |
| `copies`: the tests of bugs 44 and 45 | A read does not return the old data | Their setup needed `node trust` in 44, and not in 45. Now it is the reverse | The read gets no answer, a takeover waits, and the later write is read in the end |
| `healing`: `without_a_manager_nodes_restart_and_fail_over` | Writes go on if a node is killed just as another restarts | That is two failures without a manager | `without_a_manager_any_one_failure_...` waits for the first to vote again, also stops and pauses each node, and reads each round back |
| `healing`: `after_a_clean_shutdown_a_machine_votes_at_once` | Writes go on | It passed, but by the owner's vouch | The first round of `an_attached_volume_serves_again_...`. Three tests in `copies` were only renamed |
| `metadata`: `a_clean_restart_under_old_metadata_...` and `..._during_a_recovery_keeps_the_nodes_vote` | A read is served with one node down and one restarted | No manager can confirm the owner | The read waits, and is right once the third node is back |
| `seeing`: `every_role_is_scraped_...` | One of two dead nodes ends the stall, with no manager | The same | Both are restarted |
| `manager/tests/health.rs` and `repair.rs`, five checks | `status` says `node trust ID` | It says `--without N` | The new words, and that `waiting` names the same ID |

## The fault tests and the audit, now that every start is untrusted

C9 and C12 changed: a node that has restarted no longer makes a majority with one other, unless the owner vouches for both.
No checker of answers changed, and every history below is still judged whole.

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `faults`: `takeover-waits` | With two nodes dead, one's return ends a takeover | The old owner may no longer vouch, and the new one cannot yet | The takeover still waits 6 s after that return, and ends when the third returns |
| `faults`: `power-loss` | A power cut beside a dead node stalls until `node trust` | The owner now vouches | It serves by itself, also when both lose power, and all data is read back. The stall, the advice and `node trust` moved to `nobody-vouches`, where the owner dies too |
| `faults`: `no-manager`, `no-etcd` | Service when a node fails at the instant that the last one returns | Until that one is readmitted, these are two failures. Both passed, but only by winning a race | The same, with 5 s under load between a return and the next failure. A clean shutdown is tried too |
| `faults`: `old-disk` | No answer for 3 s | A wrong vouch might take longer | No answer for 6 s |
| `faults`: random rounds | Every chunk serves during any fault of one node | Seed 102 killed a node before the last victim had finished starting, and then took the volume over. That is two failures with no owner to vouch | The same faults at the same times. Service *during* the fault is not demanded if another node was struck since the cluster was last whole, and the owner or the manager is lost too. It is still demanded after the cure |
| `make scale` | Its load wrote on five connections of a plain export | One connection writes at a time (C3), so the gateway closed the others | It attaches with `--shared`. No check changed |
| The audit's `power`, and "power is back for two" in `script` | Two nodes stall after a power cut, until `node trust` | The owner now vouches | They serve by themselves. Then the owner loses power too, and the old expectations follow |
| The audit's `script`: "it votes again at once" | A takeover ends when one of two crashed nodes returns | As for `takeover-waits` | It stalls until the third returns. Then the crash and the clean shutdown are repeated under an owner, and must serve |
| The audit's `script`: "the machine must be vouched for" | An empty disk and a restarted machine stall until `node trust` | The owner now vouches | They serve, and the cluster mends, with no operator |
| The audit's step `forget` | It deleted a machine's witness | There is none | Removed. Of the two images of a clean shutdown that it told apart, one is now taken after a crash |

## The mount's tests, now that there is no nbdfuse

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| Four tests that awaited the end of nbdfuse | That showed that the loop device had let go | There is no nbdfuse | The gateway's process ends, and the loop device is detached. `..._leaves_no_device_and_no_socket` is now `..._no_directory` |
| `a_mount_whose_nbdfuse_dies_...`, `a_mount_whose_nbdfuse_loses_its_connection_...` | The mount says so, keeps what was synced, and releases the volume | The server's death is now survived | `a_mount_whose_connection_is_aborted_...` asserts all three after the kernel's connection is aborted |
| `an_unmount_whose_writes_fail_...`, `a_device_that_cannot_be_read_...`, `the_loss_of_the_device_or_of_the_volume_...` | Their outcomes after nbdfuse is killed | The same | The same outcomes after that abort |
| `a_takeover_that_cannot_succeed_leaves_the_owner_alone` | A broken nbdfuse or a missing `TMPDIR` stops a takeover; a bad `/dev/fuse` is blamed on nbdfuse | Neither is used | A broken `dd` or a read-only `/run` does; the complaint names `/dev/fuse` |
| `databases`: `a_reply_completes_the_request_of_its_own_connection` | nbdkit's log is parsed | The gateway's own log is read instead | `only_an_answered_request_is_recorded` |

## The node's scenarios, now that every start is untrusted

See [restored-disks.md](restored-disks.md). No limit and no seed changed. A *bystander* is a fourth node without replicas, which keeps the last voter from being isolated.

| Test | It asserted | Why that is now wrong | What asserts as much now |
|---|---|---|---|
| `a_majority_serves_after_many_trims_on_a_log_only_replica` | A takeover reads all, with one node dead and one restarted | That waits (C9) | The same, with a bystander, once the restarted node is trusted |
| `a_new_leader_knows_what_the_dead_one_held_even_after_its_own_restart` | The same | The same | The first owner vouches and reads all, and then a new one does. This found bug 142 |
| Both in `missed_moves.rs` | The same | The same | The takeover gets no answer for 10 s. It serves once the two are trusted, by a spec that names no members. This found bug 145 |
| `followers_replace_a_hung_leader_...` and `an_election_beside_a_hung_voter_ends_...`, which now end in `is_trusted`; the three users of `elect_an_untrusted_replica`; the three `..._ends_the_stall` | What happens while a replica stays untrusted | The owner vouched, so it did not stay so | The same, with an owner that reaches no manager |
| The `known_issue_` test of bug 125 | A read stalls | The owner vouches | It stalls with no manager. `the_owner_ends_the_stall_...` reads within 5 s, and checks all data |
| The three users of `start_needed_copies` | How many operations a resync takes, with one node dead and one restarted | The time now included a vouch and its election | The same limits, with a bystander and the restarted node trusted. This found bug 147 |
| The three in `slow_links.rs` | A resync with an intent ends, or never does (bug 130) | The leader was isolated and reopened, and the known issue no longer showed | The same, with a bystander |
| The four users of `assert_the_old_copy_does_not_vote` | A node that starts on an old copy is refused as superseded | It starts under a new trust id | The old copy is a suspended process that resumes, and no assertion changed. `an_old_copy_does_not_vote_although_nobody_knows_of_the_later_one` covers a start |
| `a_node_that_starts_on_a_restored_machine_does_not_vote`; the test of bug 65 | The owner's read gets no answer, or not the old one | The owner's own check made them pass without the rule | A new owner gets no answer either. The first moved to `restored_machines.rs`, and then reads the right data |
| `a_log_append_goes_round_any_one_connection_that_stands_still` | Each of 200 appends takes under 100 ms | The very first needs a proof, which with one peer left cannot go round. It failed in half of eight seeds | The same 200, after one that opens the connections |
| `hostile/peer.rs` | What a node says to an outsider | The outsider proved no connection, so it heard nothing, whether it should or not | It answers `Prove`. No assertion changed |
| `an_idle_gateway_stops_when_it_arms_its_chunks` | It stops | The tests' manager accepted any token, unlike the real one | That manager checks tokens, and one query passes after the snapshot |
| `a_crashed_process_votes_at_once` | Writes go on | They do, but by a vouch | Renamed only |

## The simulator under the rule that every start is untrusted

No check of an answer has changed, except that a gateway which was restored and has stopped may fail a request as refused, or one beyond the size that it remembers.

| Test or demand | What it asserted | Why that is now wrong | What asserts as much now |
|---|---|---|---|
| `known_issue_all_rollbacks_but_that_of_a_disk_alone_give_wrong_answers` | Bugs 44, 45, 47 and 65 occur. | They are fixed. | `the_rule_that_trusts_a_witness_is_caught` finds each with the old rule planted. The fixed seeds must pass every kind of rollback. |
| `three_old_disks_fail_the_audit` | The audit reports the lost write. | A leader no longer serves the owner that it was promised to, so the audit stalls. | The same violation, from the audit's read by a new owner. |
| `a_leader_that_cannot_read_its_entries_lets_the_others_stand_first` | Unchanged. | The leader never stored the write, since it gets no proof through the cut. | The cut comes 20 ms later, and still loses the ack. |
| `a_repair_does_not_undo_what_a_copy_has_brought`, `a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries` | Unchanged. | The node that each is about lost all its peers and stopped its replica, so the case was not reached. | A fourth node stays its peer. |
| `a_leader_without_descriptors_loses_its_chunk_beside_a_log_only_follower` | A takeover ends with no operator. | One voter is broken, another has restarted and the owner is gone, which C9 lets wait. | The operator trusts the restarted node first. The limit is the same. |
| `missing_defences_against_old_metadata_are_caught` | Repeated epochs give a wrong answer. | An owner now stops when a chunk has commands that it did not send. | The same assertion, with that defence removed too. |
| `sim/tests/seeds.rs` | Unchanged. | One thread for each core took 36 GB. | The same seeds, on at most eight threads. |
| The scenarios' `write` | It waited for ever. | | It fails after a minute. |
| The operator in seeds | It trusted an untrusted voter beside a broken node, unless an audit had seen the owner's session. | It excused too much after a takeover, and too little beside a replica that its running node does not hold. | It acts only if a voter is on the broken node or is gone from its own, another is untrusted and has lost no data, and the owner has not armed the chunk or no manager is up, or no vouch can hold: the target has changed again, or a pending resize keeps the newcomer from the owner. It may do so in any demand that has the usual limit, which then starts again, at most twice. |
| A gateway's restore in seeds | It could follow at once, with requests in flight. | It is not wrong: it found [open bug 153](bugs/153-write-from-before-a-restore.md). | That bug's `known_issue_` test. Seeds now break such a gateway's connections and keep it off for 2 s, or replace it if a leader is then paused or has undecided entries. |
| An outage without a manager | The manager was stopped in half of all outages. | A restored gateway's successor needs it to attach. | It stays up if a takeover is under way. |
| `a_hot_page_is_pipelined_with_one_name_each`, and the twin in `client/src/overlap/tests.rs` | 64 writes to a page are in flight, and a chain of names is enough. | [Bug 151](bugs/151-order-around-a-forgotten-number.md). | `a_hot_page_is_pipelined`: still 64, with 63 names. The twin also demands a direct name, except between trims. |

## The floor of a vouch

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `model`: `known_issue_a_clone_that_runs_beside_its_original_...` | Bug 135 gives a stale read | It is fixed | `scenarios/clones.rs`: no stale read, and one when any of the five rules is removed |
| `model`, `restores.rs`: `a_fence_beyond_a_hole_voids_a_vouch`, the three runs of `vouch_for_the_old_members`, `an_owner_whose_epoch_repeats_a_number_cannot_vouch` | The run passes, and breaks a promise without its condition | The stored floor now also stops the next owner, so the planted faults did no harm | The same, with metadata that forgets the floor. In the last, the first vouch also reaches A and B, which need it to elect in its era |
| `model`: healing's `trust` | The operator trusts each current disk once | That word now holds for one era | It trusts them in the era of the last vouch |
| `manager`: golden bytes of nodes and chunks | Versions 3 and 4 are alike | Version 4 has `trusted_at` and `floor` | The same bytes for version 3, and new ones for 4 |
| `exercise` in `guest/units.rs` | After a killed mount, the database starts once `volume detach --force` has run. | The units resume. | It starts without that command. |
| `records_of_a_volume` in `format/tests.rs` | The bytes of an owner in metadata 4. | That version, which is not released, now stores the owner's process. | The new bytes. Those of version 3 are unchanged. |

## An independent review of the changes since 0.1.0

It compared the lists of tests, and read the diffs of the crates' tests, the model, the simulator, the fault tests, the audit and the Makefile. No change hides a wrong answer.

| Section | Verdict |
|---|---|
| Deleting a volume; three log lines; tokens and stores in memory; a mount that is taken over; the manager without clean marks; no nbdfuse | The old tests required a bug or used something that is gone. The new ones are as strict. |
| One NBD connection writes at a time | The old tests demanded an order that C3 no longer gives. The new ones check the bytes under both rules. **Tightened:** mangled streams were no longer sent to a default export, and now are. `faults` and the audit's load run only shared, so `crashes.rs` is what puts the default export through node failures. |
| Every start is untrusted: real processes, and the node's scenarios | The old expectations contradict C9. The new tests are stricter about answers: they demand silence where any error passed, try a new owner too, and read the right data in the end. The excepted first append of `a_log_append_goes_round_...` is a real cost, which [restored-disks.md](restored-disks.md) states. |
| The fault tests and the audit | The same. The checker's new `EPERM` needs a newer connection's change, and a refused write still may not be read. **Tightened:** the random rounds also excused a second fault of the *same* node, which is one failure. |
| The simulator | Stricter. It used to demand no service at all beside a node that had lost power. The operator now acts only without an armed owner, and after each audit every owner must be armed. A voter counts as gone by any replica's members, even a stale one's, which can excuse a stall of an unarmed chunk but no answer. |
| The floor of a vouch | The old runs no longer reached their conditions. Each new one still fails with its fault planted. |

These changes had no row.

| Test | Change | Verdict |
|---|---|---|
| `store`: nine tests in `trust.rs`, the planted `WitnessIgnoresBatches`; `io`: four tests of the witness; `manager`: four more of marks, and the checks of marks in `metadata.rs`, `roles.rs` and `openapi.py` | Deleted with the code. One test demands a new trust id at every open. | Right. |
| `store`: the model, and two tests in `writes.rs` | An unchanged trust id stood for "nothing is lost". They now look for the data. The model's excuse for a half-written batch is gone. | Stricter. |
| `store`: `a_bad_payload_is_damaged_if_...` | A bad payload that the journal has not reached is taken for torn after a crash too. | A wider limit of C10, which format.md states. The replica is then untrusted, and a vouch demands every acknowledged write. |
| `node`: `restart` and two elections in `slow_disks.rs` | The operator trusts the nodes that the witness used to. | It keeps the case that each is about, and its limit. |
| `model`: reads, the leader's blocks, and trial losses | Where owners vouch, a read of an unanswered write is dropped, a leader that was set back is not watched, and no disk is lost beside one that may have diverged. | The client orders such reads too, every answer is still checked, and the earlier worlds keep all three checks. |
| `model`: `lies_crash_nothing` | Twice the seeds and the lies, and the invariants too. | Stricter. |
| `make test` under nextest | One build, with planted faults compiled in. | Every test and doctest still runs, with no retries. The build without that feature is now only linted there; `make faults` and `make audit` run it. |

It read the sections that follow, and their diffs, in a second pass.

| Change | Verdict |
|---|---|
| A gateway that stops; confirmed decisions; `--resume` in the units; the metadata's golden bytes; the checkpoint before a load; the later cut; a sight that moved to a scenario; seeds on eight threads; the model's stray packets; limits on a volume; write-back throttling | Right, and as strict about answers. |
| A restored gateway's refusals in seeds | Right, since neither shows data. **Tightened:** "beyond the end" passed for any request, and now only for one past the size that the gateway remembers. |
| A gateway's restore in seeds; the operator's excuses for moves | The old tests were right. They found bugs 153 and 157, whose records say where each stands. |
| A restored replica that becomes log-only | Weaker, as the product is: such a chunk has one complete disk. The three walks stalled and gave no wrong answer. C9 still promised more, and now states this. |
| The scenarios' manager echoes a new node's contact even while it is stopped | No check is weaker. Those scenarios cannot meet a manager that dies before that echo. |
| No row: `Replicas::check_invariants` checks a log of over 1,024 slots only at each review | Weaker for a fault that comes and goes between reviews. Every answer is still checked. |
| No row: the workers' `offloading.rs` sends shorter messages, and awaits a recall | It follows the new thresholds, and checks the same frames. |

## A gateway that stops

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `shutting_down_answers_what_has_begun_and_refuses_the_rest` | A command after the stop gets `ESHUTDOWN`. | [Bug 230](bugs/230-restart-gives-qemu-an-error.md). | `..._and_leaves_the_rest_to_be_repeated`: it gets no reply, and the gateway still becomes idle. |

## Confirmed decisions

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `model`: `a_leader_that_was_set_back_drops_what_it_has_admitted_since`, and the `known_issue_` beside it | A restored leader drops false entries when it notices, and keeps them if it crashes first | It never writes them | One run with the crash: the replicas agree, and differ with the fault `WriteUnconfirmed`. The search `setback` catches that fault as it did `KeepUnwitnessedEntries` |
| `model`: `a_pair_on_an_earlier_term_history_waits` | Its condition is needed | Its setup used that dropping to make A lose two entries | The same. A loses them by a restore |

## A restored replica that becomes log-only

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `model`: the walks from seed 3,000,000,000 | Another disk may be lost or restored as soon as a restored replica is readmitted | Since bug 142, a vouched replica may be readmitted as log-only, without the blocks that the restore took. 3 walks of 10,000 then lost the only complete disk, and stalled (3000005854, 3000006359, 3000007387) | The same, once that replica is complete again. This is weaker, by exactly what bug 142 gave up |
| The same walks | A packet reaches a host of another chunk | That was an artefact of `Step::Stand`, harmless until a stray term made its receiver untrusted. It stalled 7 walks of 40,000 | Such a packet is dropped. The checks are the same |
| `model`: `no_random_walk_breaks_a_promise` | Some walk has a reset that no rollback caused | About one vouching walk in 1,000 does, so adding clones to the walks lost it by chance | `one_that_cannot_tell_whether_it_applied_an_orphan_is_reset` must reach it. The walks must still reach all else |
| `no_commit_is_lost_to_dead_nodes_and_gateways_...` in `guest/postgresql.rs` | The recovery after the power cut also redid the loading of the tables. | It never failed, but that step came near the limit for one command. | The same assertions, with a checkpoint before the load. Every transaction of the load is still redone. |

## Limits on a volume

| Test | It asserted | Why that is now wrong | It now asserts |
|---|---|---|---|
| `manager`: `records_of_a_volume` | The bytes of a volume's record in the unreleased version 4 | The record has gained the limits and their revision | The same bytes, followed by the new fields. Version 3 is unchanged |
| `lost_metadata_is_rebuilt_over_tls_with_a_node_down`, the manager's roles in `security/roles.rs`, `openapi.py` | Nothing of limits | It is not wrong | The same, and that limits are recovered, refused to all but an admin, and described |
| `every_command_has_an_example_and_every_example_parses` | Hidden commands have examples too | It has failed since `mount-gateway` was added, which only a mount can run | The same of every command that the help lists |
| `the_device_is_write_through_only_until_the_mount_ends_however_it_does` | Nothing of throttling | It is not wrong | The same, and that write-back throttling is off during the mount |

## A new node's first contact

| Test | It asserted | Why that is now wrong | What asserts as much now |
|---|---|---|---|
| The harness of `node/tests/scenarios` | No assertion has changed | A new node now waits for a manager's echo ([260](bugs/260-new-node-restored-beside-a-stranger.md)) | Its stand-in for the manager confirms each disk's first contact, even in a test that has stopped the manager |

## Bug 153

| Test | What it asserted | Why that is now wrong | What asserts as much |
|---|---|---|---|
| `known_issue_a_write_that_was_sent_before_a_gateways_restore_lands_on_a_later_one` | The wrong answer | The bug is fixed | `a_write_that_was_sent_before_a_gateways_restore_does_not_land_on_a_later_one`: the right answer for the next owner, and the wrong one with a planted fault |
| A gateway's restore in seeds | It followed only once no request was on its way | That hid the bug | It follows at once, with requests in flight |
| `large_overwrites_on_nodes_that_are_nearly_full_need_no_copy` | No resync | It is not wrong | The same run and assertion. Its workload is now a function, which the test of bug 256 shares |

## A test that passed by luck

| Test | The change | Verdict of an independent review |
|---|---|---|
| `large_overwrites_on_nodes_that_are_nearly_full_need_no_copy` | It demanded no resync, with one timing, and failed once bug 153's fix moved that. Without the fix it fails on 3 of 16 timings, which is the open bug 256. It is now an expected failure, and a test that allows 5 resyncs in 16 timings. **That is looser.** | The old test may go, since it hides no wrong answer. The review proposed this bound, from the author's counts, and did not read the resulting code. The fix's two other changes of tests are stricter. |

A second review read that code. It found the old test lucky but not wrong, so the new one does not meet the rule that a replacement be as strict. Bug 256 has since been fixed. The test has its old name again, and allows no resync in any of 16 timings.

## Restarts with no manager

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_grant_lets_an_attachment_reconnect_and_fail_over_with_no_manager` | It stalled once, when it stopped a node 200 ms after the last had restarted. It now waits for that one's readmission. | The old test asked for more than C9 promises. The new one is as strict. |
| The node scenarios' stand-in for a manager | It echoes a new node's first contact, also while a test has stopped it. | No assertion changed, but it could hide a fault against C12. It should obey those switches, and a manager that dies before it confirms needs a test. Neither is done. |

## A restored gateway between two queries
`known_issue_a_gateway_that_is_restored_between_two_queries_vouches` restored a machine in no time, with no ping in between, and reset its connections by hand so that its node would be untrusted.
Nothing that still runs can tell that from the same reset with no restore and no write, after which C9 wants the vouch. So it lay inside C8's exception, and no fix could pass it.
`restored_owners.rs` has three cases in its place: one real ping and no reset, with either clock, and the same reset after 2 s. Another test demands service after the reset alone.
The other two tests of bug 267 moved there with their faults. All now also switch off the first life's gateway and manager, set their clocks back, and check the data once the lost node returns.

An independent review accepted that, with one loss. The test of a gateway that its manager has answered since the snapshot now lets a ping pass, so a cookie can
give the restore away in place of the token. `a_gateway_that_shows_a_token_again_begins_a_new_session` tests the token by itself.

The scenarios' stand-in for the manager confirmed new nodes while it was meant to be down, cut off from them, or while they were paused. It no longer does, and its sessions are the real manager's code.

The known issue of bug 265 with two writes for one slot depended on which connection the leader read first. It now tries the fourth write on each.

## Revoked credentials

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_node`, in `node/src/saved/v3/tests.rs` | Version 4 of a node's state, which no release has written, ends with the revoked credentials. Its golden bytes have two more. Version 3's are unchanged. | As strict. |

## The replica that returns with abandoned writes
`a_replica_that_returns_with_abandoned_writes_does_not_unseat_the_leader` demands that the term stays as it is. It passed only because that replica never caught up
([282](bugs/282-replicas-differ-after-a-mistaken-trust.md)). Now it does, and was then handed the leadership, as the preferred leader. The test prefers another, keeps its demand, and also compares the replicas.

## The lock on a device, and the wait for a name

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_killed_nodes_disk_stays_locked_while_one_of_its_writes_is_in_flight` | It tried a `flock` on the device, which a node no longer takes ([325](bugs/325-device-lock-holds-up-udev.md)). It now tries the exclusive open that a successor would, and demands `EBUSY`. | As strict, and nearer to what a successor does. |
| `a_name_server_that_does_not_answer_holds_up_a_call_no_longer_than_a_manager_would` | Only its name, which now ends `for_less_than_the_resolvers_timeout`. A command waits about 12 s for a name, where it waited 6 ([320](bugs/320-silent-name-server.md)). | The assertion is the same. It never checked the 6 s that the old name claimed. |

## Moves that no vouch covered

An independent review read the first three changes, and found them as strict. It did not read the last two.

| Test | What it asserted | What asserts as much |
|---|---|---|
| `known_issue_a_resize_keeps_the_newcomer_from_the_owner`, `known_issue_no_vouch_names_a_restarted_voter_that_missed_a_whole_move` | The wait | The same runs demand an answer within 5 s, and read everything back. |
| `known_issue_no_vouch_holds_once_the_target_has_changed_again` | The wait | It loses a voter that stays and the newcomer, which is a listed wait. So it keeps its run and its assertions as `the_operator_is_needed_if_the_newcomer_is_lost_too`. A new run changes the target and loses nobody else. |
| `a_growth_that_one_node_has_stored_is_not_used_and_pins_the_first_chunk` | An attached gateway gets no layout | It gets the old size and the old chunks. A new attachment is still refused. |
| The simulator's operator | It ended the two waits of bug 157 | It ends neither, which is stricter. |
| The planted fault `VouchOutsideTarget` | It let a voter that may have been removed count in an election | The fix of bug 295 is a second guard against that, which hid it in `sim/tests/rollbacks.rs`. On a node the fault now removes both. No test changed. |

## Roll calls

| Test | The change | Verdict of an independent review |
|---|---|---|
| The four in `unnoticed_restores.rs` | Three expected wrong answers. They are now in `roll_calls.rs`, and demand the right one and equal replicas, at more timings. | Stricter: the read must now be answered too. |
| `a_new_owner_takes_over_when_a_node_and_the_gateway_fail_together` | It allowed 2 s. It allows 6 s where the node has only just fallen silent, since a fence now waits for its leases. **That is looser.** | Looser about time alone. The old test was right for its day: the takeover became slower in order to be safe, and C6 states the 5 s. |
| `a_replica_that_returns_with_abandoned_writes_does_not_unseat_the_leader` | That replica is now repaired, and was then handed the lead as the preferred one. The test prefers another, and also compares the replicas. | As strict. The term must still not change for 30 s. |
| `read_from_a_deposed_leader`, in the simulator | The takeover now outlasts the 2 s after which a paused leader notices, so its planted fault escaped. The leader's clock now stands still, and the old owner sleeps too. | As strict. The old set-up no longer reached its fault. |

## Snapshots

| Test | The change | Verdict of an independent review |
|---|---|---|
| The store's `layers.rs`, `model.rs` and `twin.rs` | A layer is now named by a slot, and a freeze or a deletion takes effect with the next Save. The tests make the new calls, and demand the same contents. | As strict about contents. The store is no longer asked to read a snapshot that it lacks. |
| The golden bytes of a replica's state and of a chunk's copy, in version 4 | No release has written that version. They now end with the snapshots. Version 3's are unchanged. | Allowed, since no release has written them. |
| `known_issue_an_owner_that_is_restored_with_the_leader_...` | It expected a stale read. It is now in `shared_machines.rs`, where the gateway names its machine. It must fail its read or write and stop, and its successor must read the forgotten write from equal replicas. | Stricter, but only for a gateway that knows its machine, as C8 says. |
| `is_read_without_a`, in `restored_owners.rs` | Its write now waited for the cut-off voter, so pings passed, and the cases without one were no longer played. That voter now misses only the entry, and is cut off just afterwards. All six planted faults must still be caught. | As strict. Only the set-up changed, and it plays the intended cases again. |

## Forks

| Test | The change | Verdict of an independent review |
|---|---|---|
| Those that plant `WriteUnconfirmed`, `JoinDespiteDivergence` or `TrustInSamePeriod` | Each fault now also switches off the repair of forks, which would hide its harm. | Sound but weaker: they show that the rule *or* the repair is needed, so the loss of the rule alone may pass. The model still tests the first two rules alone, since it compares no logs there. |
| Those that plant `CountAcksBySlot` or `AppendPastForgottenFence` | Each fault also switches off the hash chain, as do the three above and `IgnoreForks`. | Weaker, in the same way as the row above. |
| `known_issue_an_election_joins_branches_that_share_no_slot` | It expected a wrong order. It now demands the right answer, and a stale read with `MergeAnyBranches` planted. | As strict. |
| `known_issue_an_election_after_a_restart_applies_a_trim_again_over_its_successor`, `an_election_does_not_apply_a_write_again_over_its_successor` | They are four of twelve cases, each of which demands that the later write stays and the election waits, and the wrong block with `MergeAnyBranches` planted. | Stricter. The planted fault may now leave any wrong block, which is enough. |
| The golden bytes of a chunk state, in version 4 | They now end with the entries that were applied past a hole. No release has written that version. | As strict: they pin the new field too. |
| Those that plant any fault in consensus | Each also switches off the merge's check of preconditions, which hid the harm of `ChainNoEntries`, `AppendPastForgottenFence`, `NoSeal` and `RetryOverSuccessor`. | Weaker: these tests no longer run the merge that ships. |
| `followers_without_any_spare_room_keep_up_with_a_leader_that_has_room` | For a while it waited 5 s before it restarted every node, which avoided [bug 356](bugs/356-resync-of-trims-to-a-full-follower.md). The wait is gone, and so is the expected failure that had the old timing. | As strict as at first, but its timing has shifted again, and it no longer meets that bug. |
| The expected failures of bugs 114 and 130 | They now demand that the copy ends. Those of 130 try more speeds. | Stricter. |
| The golden bytes of a replica's state, in version 4 | They now end with `unforked_through`. No release has written that version. | As strict. |
| The model's resync, once replicas compare their logs | It begins where the follower says, as a node's does, and not where the leader thinks. | No check changed. It applies only to runs that call rolls. |
| The simulator's excuse for bug 270 | It follows the rule for `Supersede`, so it also covers branches whose fingerprints differ or cannot be checked. **That is looser.** | Looser, and no longer independent. It calls the product's own `has_all_of`, so a bug that makes that refuse a sound repair excuses itself. The run then ends without its later checks. |
| The checker of `make faults`, for [bug 392](bugs/392-trim-that-lands-in-one-chunk.md) | It guesses each chunk's part of an open trim separately, and backtracks, so it passes more legal histories. The replay that every history must pass is unchanged. Its exhaustive twin now chooses first which failed changes landed. | The old one was wrong by C4. Only an unacknowledged trim can be guessed away, and the twin agrees on 50,000 such histories. |
| The refusal of a salvage's read to an owner, in `security/roles.rs` | A read now names an etag ([bug 405](bugs/405-salvage-reads-a-replica-that-has-changed.md)). The owner sends one that an admin is then served with, so a wrong etag cannot explain the refusal. | Stricter: the survey is refused too. |
| `a_salvage_follows_a_replica_that_is_moved`, `a_volume_that_is_being_written_is_not_salvaged` | The first leaves the drained node running, so that it refuses the reads as in the recipe. A dead source has its own test. The second demands its sentence exactly once. | As strict, and the second is stricter. |
| The expected failures of bugs 80 and 109 | They now demand the hand-over, with the same workloads and limits. | Stricter. |
| `disks/copies.rs`, where it waits for a node to miss two peers | The log now calls such a peer `Down`, and not `Silent`. | Its demands are the same. It waits for a less specific word, so it could go on sooner. |

## Scheduling and health

| Test | The change | Verdict of an independent review |
|---|---|---|
| The model's random walks | Half of the links that were `Down` are now `Stalled`, and `Step::Stand` drops `TimeoutNowReply`. | The coverage differs. The assertions do not. |
| The recipes of `operate.md` | The test causes the faults, in the same order. `ok-to-stop` is asked by host. | As strict, except that no recipe asks by a node's id. |
| `sharing.rs` | After its first runs failed, it lost the virtual network's random tail, and came to compare shares by cost instead of by bytes. | Losing the tail made it stricter: with it a quiet p99 is 2.4 ms and not 1.0, which hides the neighbour. Cost is the documented rule, but it is the product's own measure, and looser for long requests. By bytes, deep reads get 1.51 times what shallow ones do, and the limit is 1.5. |
| `Stage`, in the interleavings | Its commands have fingerprints, and it may have a clock. | It checks no less. |
| The store's model, and the workers' rig | They also check a read's CRC, and each digest. | Stricter, though a missing CRC or an empty digest passes. |

## The managers' requests

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_standby_takes_over_with_everything_that_was_decided` | A node that was up to date is no longer sent its assignments again. The test demands the same ones from a first poll, and all the rest of that node spec from the old cursor. | As strict. The old one demanded a repetition that nothing promises. |

## With the fixes of bugs 495 and 505

| Test | The change | Verdict of an independent review |
|---|---|---|
| The expected failures of both bugs | They must now pass. That of 505 plays eight more seeds. | Stricter. The tests of 505 had only short logs, and missed [bug 610](bugs/610-pages-starve-behind-a-log.md). |
| The model's resumed hosts | They keep the entries that were queued in the snapshot ([576](bugs/576-model-erases-a-queued-entry.md)). | None yet. |
| The same | They get no confirmation ([651](bugs/651-model-confirms-an-unheard-host.md)). | A separate diagnosis came to the same change, and every planted mistake is still caught. It leaves out an echo that is already in a resumed node's socket, which would confirm the verdict that the snapshot had fixed. The false alarm could recur if a snapshot fell between a confirmation and the next poll. |
| `make_states_longest`, in `hostile/journal.rs` | It cancels commands 64k − 1 as well as 64k. | Stricter. |
| The two `they_still_wait_...` in `interleavings/giving_way.rs` | They share their setup, so the second also checks that the write was answered. | Stricter. In neither does the holder vote, so they did not test the fix of bug 570. |

## The audit's parts for 0.2.0

[The audit's page](audit.md#how-those-are-judged) has the failures that led to these.

| Test | The change | Verdict of an independent review |
|---|---|---|
| `mount-ext4`, `mount-xfs` | The direct pages and the synced log are in two files, where they shared one. A sweep reads the log through the cache, so it comes from the volume only on a new mount or a snapshot. XFS is mounted with `nouuid`. The checker is unchanged. | The old one tested the kernel, whose behaviour was shown without parvol. Every new mount still checks the log against the volume. |
| `upgrade-nbd` | Its nodes have 512 MiB, since its snapshots filled 256. | No check changed, and a full node may stall (C11). Judged from this description. |

## The cluster's level

| Test | The change | Verdict of an independent review |
|---|---|---|
| `records_of_a_node`; the hand-made prefix in `wire/tests/frames.rs`; `the_api_is_as_its_description_says` | A node's record and a reader's report gained the program, and the frames' version became 4. | As strict. |
| `parvol-databases faults` and `snapshot` | Their loaded database moved to `loaded.rs`, for the upgrades to share. No step or limit changed. | No check was lost. |
## With the pacing of bursts

All are in the store's `writes.rs`. [The design](pacing-bursts.md) changed, and these pinned the old one.

| Test | The change | Verdict of an independent review |
|---|---|---|
| `pages_go_in_portions_between_log_appends_...` | 16 pages take three portions, not four. The burst that goes at once has 128 pages, not 64. | They pin the new design as exactly as they did the old. |
| The three tests of the forecast | Two were removed with it and one was changed. All came back as they were. | None needed. |

## With levels and the planner

An independent review compared every test that changed between 73bd13a and e4e5213. Most changes only add a field or an assertion.

| Test | The change | Verdict of an independent review |
|---|---|---|
| The manager's `repair.rs`, the simulator's `scenarios.rs`, the node's `cluster.rs` | Each was split. | No line of a test was lost. |
| The manager's `World` | It plans through a new `Planner` in each round, and checks the indexes. | Stricter. But every cell is due to a new planner, and the simulator uses none, so neither tests which cells a lasting one skips. |
| The golden bytes of a chunk state, in version 4 | They follow the new form of an owner's commands. | Stricter: they now have a previous owner too. Version 3's are unchanged. |
| The audit's checker | Requests to a reader or a snapshot are judged apart from the owner's. | The owner's are judged as before. |

## With the fixes of failed reads and of full stores

| Test | The change | Verdict of an independent review |
|---|---|---|
| `no_payload_of_one_repeated_byte_passes_while_it_cannot_be_read` | Blocks of zeroes, which include all free space, are no longer made unreadable, since that now refuses the store. | The fault is narrower. |
| `an_unreadable_page_is_given_up_early_if_its_changes_pile_up` | It demanded [bug 721](bugs/721-index-page-given-up-in-an-outage.md). Its successor demands that the data stays. | It had lost its bound on the space used, which it has again. |
| The node's invariant "a deferred replica exists" | An assignment may also wait for room for [a longer record](bugs/727-snapshot-lists-overrun-a-full-node.md). | It also accepted a record of under 1 KiB, which it no longer does. |
| The store's model | An open that is cut short may fail as unreadable, and no longer as damaged. | At least as strict. |

## With the mount's sentinel

| Test | The change | Verdict of an independent review |
|---|---|---|
| Bug 777's | The tool is kept alive, and no longer paused. | Stricter. |
| The guest's `exercise` | After a kill of the mount, `umount` is repeated until it succeeds, since the sentinel now kills the database before the unit's `mount-evict` has ended. The test had failed once near that step. | Slightly weaker, which the sentinel justifies. |
| The scripts of bugs 873, 878 and 880 | They became tests in Rust. | The first is stricter. The others no longer cover a reload. |
| The scripts of bugs 843, 871 and 872 | The same. They had not run in `make test`. | Weaker: they check the cipher, the refusal and the flag, and not that I/O goes on. |

## With the fixes to backups

| Test | The change | Verdict of an independent review |
|---|---|---|
| `assert_only`, and two tests of deleting an unfinished backup | A `deleted` record may stay (bug 747). | Looser than that needs. They were then tightened: no such record may stay for a backup that had finished. |
| `backups_with_lost_objects_can_all_be_deleted` | The same. | Relaxed by exactly that record. |
| The recipes | They use `backup prune`. | Stricter, except that an extra unfinished backup would pass. |

## With mending and level 2

| Test | The change | Verdict of an independent review |
|---|---|---|
| The model's `full.rs` | It excuses the stall of bug 705. | Weaker. |
| The model's walks; `rolling.rs` | They run at level 2, and from level 2 to 3. | Level 1 has one scenario, and no test upgrades from 0.2.0. |
| The simulator's operator | It always trusts as for a new disk. | As before, but plain trust is never simulated. |
| The simulator's `rollbacks.rs` | One directed test catches `ResyncAfterApplied`. | Random runs need no longer catch it. |
| The manager's `versions.rs` | A new cluster starts at level 2. | It no longer checks that a recovery keeps level 1. |

## With the readers' floor and the owner's session

| Test | The change | Verdict of an independent review |
|---|---|---|
| The first of `parvol/tests/readers.rs` | It no longer kills the manager and a leader together, since bug 981's fix makes a reader wait then. | Looser. It neither asserts that wait, nor shows a reader finding a new leader with no manager. |
| `an_owner_whose_session_broke_during_the_stall_waits` | It demanded bug 869. A new manager now breaks the session. | As strict. |

## With the fixes to the manager

| Test | The change | Verdict of an independent review |
|---|---|---|
| The simulator's check of an old trust id | It needed the word of two peers. | Weaker. One peer's word fails the run again. |
| Bug 89's expected failure | It became two passing tests. | Narrower, with no deletion. Bug 1062 added one. |

## With the simulator's excuses removed

| Test | The change | Verdict of an independent review |
|---|---|---|
| The simulator's fixed seeds, and its unnoticed restores | A run with rival branches used to end and pass. It is now audited, and 2 of 400, or 5 of 200, may stall on bug 270. | Stricter. |
| The simulator's outage with no manager | Every chunk is asked before the manager stops, and the operator no longer restarts it, unless disks are full. | Stricter. It avoids the wait that C12 states, where it excused every wait beside an untrusted replica. |
| The simulator's returns beside a dead node | A node that shares its machine with a gateway is killed, and does not lose power. | As strict, since no gateway shared a machine before. Storms cut that power. |
| `mistakes_planted_in_the_protocol_are_caught` | Only the two mistakes about space get seeds that are short of it, and no seed can stall on bug 270. A soak cancels its other seeds at the first failure. It takes 45 s, and took over 6 minutes. | See [the review](review-of-proofs.md). |
## With the refusal of other file systems

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_file_system_that_never_overwrites_in_place_is_pointed_out` | It demands a refusal, and then the warning once the file system is allowed. | Stricter. |
| Bug 56's expected failure | Removed. It took the allocation from under a node on ext4, in place of btrfs, which is now refused. Another test keeps that fault. | No fault is lost, but nothing now marks the stop on a thin volume as open. |
| `a_node_is_new_again_as_soon_as_its_last_volume_is_deleted` | It no longer expects `keep_peers`. The node decides that now, and `a_node_whose_peers_all_change_keeps_its_trust_id` tests it. | See [the review](review-of-proofs.md). |
| `a_peer_that_answers_only_pings_is_waited_for_once_until_its_path_works` | It also runs with checks that never end, and the path works only once a check has passed. | See [the review](review-of-proofs.md). |

## With the reloads that never end a server

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_reload_notices_a_new_disk_in_the_old_place` | It makes the empty directory before the reload, since a missing one is now refused ([1321](bugs/1321-reload-ends-server-or-empties-node.md)). | See [the review](review-of-proofs.md). |

## With the fixes of bugs 133 and 1063 to 1065

| Test | The change | Verdict of an independent review |
|---|---|---|
| The expected failures of these four | They must now pass. Their steps are the same. | See [the review](review-of-proofs.md). |
| `a_replica_that_is_behind_on_a_full_node_moves_to_a_slightly_larger_node_or_with_a_drain` | The drain begins before the manager has planned, since the replica would now have moved without it. | See [the review](review-of-proofs.md). |
## With the fixes of bugs 1120 to 1125

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_reader_that_waits_for_the_third_voter_holds_up_no_request_of_the_owner` | Its reader became a helper that a new test shares. Its bounds are the same. | See [the review](review-of-proofs.md). |
| The simulator's waits | 60 s and 17 s became 10 s by the slowest clock, 15 s for a takeover, and 4 s after a node's death in a healthy cluster. The operator may trust three times in any demand, where only demands for answers had a third time. | See [the review](review-of-proofs.md). |
| The simulator's seeds with snapshots | A third of the same 60 are now short of space, and one with 256 snapshots is added. An audit reads at most 32 snapshots, and there used to be at most about 15. | See [the review](review-of-proofs.md). |
## With stricter limits in the fault runner and the audit

| Test | The change | Verdict of an independent review |
|---|---|---|
| The fault runner's waits | A wait for service fails after 4 s and not 90, and beside a partial fault after 10 s and not 40. A takeover beside a second fault gets the 5 s more that C6 states; the first run had left those out, and failed at 5.0 s. | See [the review](review-of-proofs.md). |
| Its errors | `ENOSPC` is no longer excused. An owner's error needs a takeover that has begun, or a timeout that has passed. Service is demanded beside one full disk. | See [the review](review-of-proofs.md). |
| The audit | A request may wait 10 s and not 25, and the planted twins moved with that. `hot-rebuilds` no longer slows the other disks. | See [the review](review-of-proofs.md). |
| The audit's `readers`, and the first of `parvol/tests/readers.rs` | With a node and the managers down, a read must wait, and end once a manager returns. The audit had demanded an answer, and failed since bug 981's fix. | See [the review](review-of-proofs.md). |

## Four changes that were reviewed late

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_clean_stop_does_not_prove_a_move` | It reverses its predecessor, with bug 1070. | As strict. |
| `every_role_waits_for_its_address_and_can_be_stopped_meanwhile` | Its nodes get their address before they hold replicas. | It keeps every assertion. No test of real processes now moves nodes together. |
| `a_disk_is_replaced_while_it_still_hangs` | It makes the new directory. | As strict. |
| Bug 844's scenario (798f954e) | Its deadline went from 40 to 70 s. | Looser. It accepts that the entries are sent twice. |
## With the lease of a mount

| Test | The change | Verdict of an independent review |
|---|---|---|
| Bug 789's expected failure | It has become `a_mount_that_reaches_nobody_answers_nothing_after_a_takeover`, with the same fault. | See [the review](review-of-proofs.md). |
| `a_second_signal_ends_a_mount_that_is_busy_and_stalled` | It mounts with `--on-fence wait`, since the test's own process is the writer, which would now be killed. | See [the review](review-of-proofs.md). |
| The expected failures of bugs 984, 1074, 1075 and 1076 | They demand service. That of 984 has exact stamps. | See [the review](review-of-proofs.md). |
| `at_level_1_it_is_kept_unmended_until_the_third_voter_has_caught_up` | As `at_level_1_it_is_mended_without_any_new_message`, it demands a mend and no reset. | See [the review](review-of-proofs.md). |
| The model's walks | From seed 4,000,000,000, one in three has exact stamps. The trial of a lost disk raises the level, which changes no earlier walk. | See [the review](review-of-proofs.md). |
## With the joining of forks

| Test | The change | Verdict of an independent review |
|---|---|---|
| The expected failures of bugs 270 and 704; `neither_branch_is_given_up_…`, `nor_for_commands_that_a_power_cut_can_take`; in `branches.rs`, those that demanded a wait | They demand service with the right blocks. `branches_that_cannot_be_joined_are_both_kept` keeps the wait. | See [the review](review-of-proofs.md). |
| The two tests of bug 640 | Both branches release their entries, or the fork would end. | See [the review](review-of-proofs.md). |
| `two_replicas_do_not_supersede_each_other` | Replaced by `two_replicas_that_overtake_each_other_end_alike`. | See [the review](review-of-proofs.md). |
| `nor_are_the_others_rebuilt_from_it` | It plants no fault, since the repair now orders those entries. Its neighbour still does. | See [the review](review-of-proofs.md). |
| Two tests of `MergeAnyBranches` | The owner repeats its writes before the third replica returns, whose repair would undo the harm. | See [the review](review-of-proofs.md). |
| Every test of a planted fault | A fault no longer switches off the rules for forks. Seven tests need that, and name those rules in `also_planted`. | See [the review](review-of-proofs.md). |
| Bug 1126's expected failure in the node | Its replicas now converge. It runs at level 2, and fails since the loss is not reported. | See [the review](review-of-proofs.md). |
| Bug 550's expected failure | It must pass. | See [the review](review-of-proofs.md). |
| The model's checks of slots | They leave out the slots before a repair's checkpoint. The excuse for an erasure is gone. | See [the review](review-of-proofs.md). |
| The simulator's seeds and unnoticed restores | No stall is excused. | See [the review](review-of-proofs.md). |
| `known_issue_some_walks_through_a_fork_fail` | Two of its four walks must now pass, and the other two may only stall (bug 1104). | Not reviewed yet. |

## With the fix of bug 61's resize

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_standby_takes_over_with_everything_that_was_decided` | Its nodes report twice after the resize, as real ones keep doing. It failed if the former last chunk's nodes reported after those of chunk 0. That cause is from reading. | Not reviewed yet. |

## With the fixes at the gateway and the mount

| Test | The change | Verdict of an independent review |
|---|---|---|
| `the_unit_kills_the_writers_of_a_killed_mount_whose_xfs_has_shut_down` | A child process makes the write that shuts XFS down. The test had made it itself, and was once killed as a writer for that. Its assertions are the same. | Not reviewed yet. |
| `a_replaced_host_that_reconnects_over_tcp_cannot_write` | Its last successor stays connected. With that one gone, the run is that of bug 1309's lone client, which must be served. | Not reviewed yet. |
| `a_lone_client_writes_however_often_its_address_changes` | Its last connection is closed, and fell silent before. To serve that step is to let a replaced client overwrite a silent successor (bug 1571). It is now an expected failure of bug 1572. | Not reviewed yet. |
| The tests of `client/tests/volume` and `nbd/tests/gateway` | Their scripted chunks are at level 2, and random trims may cross a border. Four that need a trim's pieces to go their own ways stay at level 1, unchanged. | Not reviewed yet. |
| Bug 1152's expected failure | It must pass, for up to four chunks and at every step. | Not reviewed yet. |
| The simulator's history | A trim is one change, not one for each chunk. | Not reviewed yet. |
| `a_standby_takes_over_with_everything_that_was_decided` | Its nodes report twice after the resize, as real ones keep doing. It failed if the former last chunk's nodes reported after those of chunk 0. That cause is from reading. | Undone: the fault was the manager's ([1480](bugs/1480-growth-confirmed-a-report-late.md)). |
## With wider rounds of random faults

| Test | Change |
|---|---|
| Rounds from seed 100 on | Four in seven use the default export, and three in seven take snapshots. A full disk can meet a takeover, and a drain or a resize a lost disk. So these seeds deal other faults than they did. |
| Every round | During faults of two nodes, the chunks that have only one of them must serve. An earlier cut from the gateway or the manager no longer excuses a wait. The reader must be answered whenever the cluster is whole, and not only at the end. |
| Rounds with snapshots | The last one is taken in a sound cluster, and must succeed. So must each deletion that had failed. `snapshots-under-every-fault` plays the whole deck. |
| The audit's `script` | A takeover is noted in a step of its own, where a sleep of 0.5 s had ordered the two. |
| `make prove` | It has 40,000 walks with roll calls, and repeats the quick searches with them. There `vouching` need not reach a reset. |

## With the fixes beside log-only replicas

| Test | The change | Verdict of an independent review |
|---|---|---|
| The expected failures of bugs 77 and 124 | They must pass. The tests of removed replicas run at level 2. | Not reviewed yet. |
| `an_election_that_waits_for_room_loses_nothing` | The damaged voter is cut off while the other two wait, since it now wins. | Not reviewed yet. |
| The model's host | A trim's stamp covers the whole chunk, as a store's covers a MiB. A log-only follower always lists its own changes, as a node's does. | Not reviewed yet. |
| The model's `watch_follower` | After a rollback and a vouch, a log-only follower may differ from its leader in blocks that its next resync must replace. Walk 3,000,003,019 has that. Once it is complete, all are compared. | Not reviewed yet. |
## With standby room

| Test | The change | Verdict of an independent review |
|---|---|---|
| Bug 88's expected failure, and `an_undecided_write_that_the_full_follower_cannot_store_stalls_the_chunk_until_a_node_returns` | Their write has 1.5 MiB, and had 2. The commit of 2 MiB is now announced at once, so it was no longer undecided, and nothing stalled. | Not reviewed yet. |
| The model's hosts | A debt must fit the room of any voter that is up, and not only of a full one, as in the product. | Not reviewed yet. |
| The model's demands on full disks | Writes are owed unless two hosts are full. It was enough that two had a finite capacity. At a limit of C11, the packets must end before room is given. | Not reviewed yet. |
| The simulator's audit | A failure to converge is put down to a move only if some replica has moved. Seeds that are short of space scale the standby room to their longest write. | Not reviewed yet. |
| The model's check of full disks, which is new | It takes a voter away only while the others run and are trusted, as C11 says. Its first version did so after a second failure too. | Not reviewed yet. |
| `no_late_request_ends_a_fill_or_begins_it_again`, `a_fill_is_not_resumed_over_an_owner_that_the_metadata_lacks`, `a_full_node_takes_longer_records_only_when_it_has_room`, the tests of bugs 702 and 1273 | Each has further assertions (bugs 1542 to 1544). The full node's second half runs at level 2. |
| The manager's `World` and `unproved_moves.rs` | A node is admitted after its inventory, and a copy sends one when it is asked, with its own stored address (bug 1540). |

## With the fix of bug 1307

| Test | The change | Verdict of an independent review |
|---|---|---|
| The simulator's operator (`sim/src/trust.rs`) | If no manager runs, and every stalled chunk has an untrusted voter beside a missing one, it starts a manager and waits again. C12 has that limit, and the run used to fail. | Not reviewed yet. |

## With the fix of bug 1245

| Test | The change | Verdict of an independent review |
|---|---|---|
| `is_made_after_a_recovery` in `manager/tests/repair/recoveries.rs` | A second manager takes over with what the first has stored. The test used to leave the first one out, so nothing could be stored. | Not reviewed yet. |
## With the fixes that the review of the proofs named

| Test | The change | Verdict of an independent review |
|---|---|---|
| `a_store_that_is_moved_and_given_a_new_address_is_vouched_for_by_the_owner` | It demands the opposite rule, of bug 1464, and then service after a trust. | Not reviewed yet. |
| Bug 1126's expected failures | The node's compares the replicas first, and its case runs at level 1 again. The manager's is a plain test, and a narrower one takes its place. | Not reviewed yet. |
| `assert_the_original_does_not_vote` in `parvol/tests/disks/copies.rs` | The advice that it waits for may have `--accept-loss`. | Not reviewed yet. |
| The simulator's operator | It adds `--accept-loss` if a move may have ended, and discards replaced replicas that are kept. Every write is still owed. | Not reviewed yet. |
| `runuser_goes_on_with_a_writer_of_two_mounts` | It pauses the second sentinel until it has seen `runuser` stop, since that stop now ends at once (bug 1562). | Not reviewed yet. |

## Tests that failed now and then

| Test | Change |
|---|---|
| The three that unmount a killed mount | They repeat `umount` until it succeeds. The sentinel has the file system open while it shuts it down, and they had raced with that. |
| `so_is_one_on_an_empty_disk_that_starts_while_no_manager_runs` | The original holds data before the manager is killed. It failed once under load, probably since the original had not yet joined the cluster. |

## Repairs after the [second review](second-review-of-tests.md)

| Test | Change |
|---|---|
| `a_removed_replica_frees_its_space_when_a_manager_retires_it` | It runs at level 1, where only the manager's order frees the space. |
| `assert_the_original_does_not_vote` | The advice must be one of two whole commands. |
| The simulator's operator, who discards replicas | The run fails if no disk was trusted in it, or if that node reports lost writes. |
| The simulator's operator, who starts a manager | A voter that holds a vouch, or has seen an election follow one, excuses no stall. |
| The model's `watch_follower` | It excuses only blocks that are unchanged since the follower joined the vouched term. |

## With the fixes of bugs 1581 and 1583

| Test | Change |
|---|---|
| The test of bug 1580 | It demanded that the blocked trim frees its other chunks. It now demands that the trim is refused whole, and that a later one frees them. |
| The simulator's history | In a seed that is short of space, a trim may be refused as blocked, and must then have changed nothing. A write that was cancelled for it may land or vanish. A reader must see a trim whole and for good. |
| The checkers of the fault runner and the audit | Stricter: a trim across a border is one change. Their old cases of a trim that lands in one chunk now run at level 1. |
## The simulator's drain ([bug 1721](bugs/1721-simulator-awaits-a-refused-drain.md))

`demand_drain` ignored a refusal of its command, and then waited for the drain. It now demands that the command is accepted within 60 s. The drain's condition and time are the same.

## Only rearranged

The setup of `replace_after_a_trust` in `manager/tests/repair/lost_writes.rs` is now `return_after_a_trust`, which the tests of bugs 1612, 1613 and 1615 share. Its steps and assertions are the same.

## Bug 984

| Test | Change |
|---|---|
| `drop_a_trim` in `model/tests/scenarios/mending_when_full.rs` | The two tests that used it now drop a trim that ends in a hole, since the stamps now clear their earlier one. That earlier run is a new test, which must pass. |
| The model's stamps | As on a node, a nearby trim's stamp counts only for a range that has a hole. |
## Bugs 1126 and 1614
In `manager/tests/repair/lost_writes.rs`, the leader of `return_after_a_trust` now reports the trust's period before the vouch's. It used to report only the vouch's, so no manager could have seen that the trust took effect.
That change hid [bug 1860](bugs/1860-trust-that-no-leader-reported.md). The helper now takes the terms to report, and each order is a test.
The test of bug 1614 in `older_disks.rs` now gives each run the revision that its disk has stored, and lets the first copy report once more. Both keep their assertions.

## `runuser_goes_on_with_a_writer_of_two_mounts`

It stops a sentinel so that it can see `runuser` stopped. But a mount continues its sentinel within 0.1 s, so the test could look too late, and failed once. It now pauses that mount too. Its assertions are unchanged.

## `a_store_of_version_5_is_raised_before_anything_is_written_and_survives_power_loss_at_each_step`

It demands to have seen a store with one raised superblock. The write that a power cut interrupts may land all the same, so its one seed saw that by luck, and the further reads of [bug 2800](bugs/2800-cut-journal-passes-for-its-end.md) ended the luck.
It now runs that seed and seven more. Its assertions are unchanged.

## The fault runner's failed disk

It starts the node again on the same disk. That is now [refused](bugs/2802-failed-disk-comes-back.md), so it first deletes the note, as the refusal says. Its checks are unchanged.

The audit's failed disk does the same, and now also demands that note.

## `mistakes_planted_in_the_protocol_are_caught`

None of its 1,500 seeds caught `RetryOverSuccessor` in a tree in which fixed seed 224 no longer stalled. Any failure counts there, so it had probably been passing on that unrelated stall: two later checks hide the mistake's harm.
For that mistake it now switches those two off, as the model's test does. Seed 86 then loses an acknowledged write.
That mistake has its own test, `a_retry_over_its_successor_gives_a_wrong_answer`, in which a stall does not count, and the same seed must pass with only the two checks off.
