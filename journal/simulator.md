# The simulator

`testing/sim` runs the client, node, store and manager code that ships, on the virtual network, clock and
drives of `io::virt`. `make soak` plays new seeds, and `cargo run -p parvol-sim -- replay SEED` tells the
story of one. A seed replays exactly on the commit that it failed on, and on no other, so each bug
becomes a scenario and no seed is pinned.

## Decisions

**The checker does not search.** Owners follow each other and one owner's overlaps take effect as issued,
so the order is given. Only whether each unanswered change is in or out is open. Each sector of data names
its write and its place; a read walks back through the changes and settles outcomes; none may be settled
both ways. That is linear in the history, and it stops a run at the first wrong answer. It is sound, and
complete but for one case: zeroes that either of two unanswered trims could have made settle neither.

**A process runs only when a real loop would wake**, for news or at its own deadline, by a clock with its
own offset and a rate up to 40% off. Stepping everyone at every event would hide each forgotten wake-up.

**Traffic comes in bursts, and faults land in them.** Timeouts need tens of virtual seconds, and steady load
for that long would take minutes. Data goes only near chunk borders, where overlaps and border writes are.
A seed is about 95 virtual seconds and a second of one core. One that records memory can take 2 GB, so `make test` plays eight at once.

**The manager is the real one**: `Cluster` and `Reporter`, with a list for a store and late deliveries for
HTTP. A scripted one would have been quicker, and would have missed bugs 5 and 6.

**The fault model is the contract's.** Any faults may combine, but between two audits only one node loses
data (wiped, rolled back, lost), and a damaged one stays that node until a restart and an audit have read its disk. After each storm one node stays broken and,
if the others can vote, every request must be answered, half of the time without a manager. 

**The operator ends only the waits of C9.** It runs `node trust` if one voter is missing, another is untrusted, and the owner cannot vouch,
since the chunk has not answered in the owner's present session. After an audit the owner must be able to, whatever it says itself.
`status` must advise the trust, and while requests wait only their chunks count. No node is trusted while one of its chunks waits for a vouch, and a stall with no manager fails the seed, unless disks are full.
The operator knows which disk was restored, and not which is damaged. A seventh of the seeds that have room end by trusting a damaged disk that holds the only second copy of some writes.
Some seeds also demand service within 5 s of a second node's return beside a dead one.

**A sixth of the seeds begin with a rollback**: of a disk, of a disk with its memory, its gateways or the metadata, or to a machine or disk that was replaced.
Storms restore disks, nodes and gateways too. Memory is restored by replaying a process's recorded inputs, so no shipping type needs to be copied.
A restored machine stays off for as long as nobody could notice (C8). A gateway is saved with its requests in flight. Each keeps its turn, and a change that is not known to be in may also land at a new one, since the gateway may not have sent it yet.
A snapshot that a restored gateway takes is judged like any other. A fork is audited too, so a soak fails on [bug 270](bugs/270-fork-with-commands-on-both-sides.md) now and then. The fixed seeds allow that one stall, a few times at most.

**In a fifth of the seeds most gateways run on storage servers.** They name that machine, so their requests take full rounds. They lose power with it, and are saved and restored with it.

**A third of the seeds have nodes that fill up**, and they are enlarged only at a stated limit: [finite-space.md](finite-space.md).

**A sixth of the seeds begin with a partial failure** that lasts: a disk whose reads hang, a disk that hangs while its node reports, a link that
drops large packets, a blocked port, a one-way cut during a move, or one dead node among saturated disks. While it lasts, every chunk is asked
again and again and must answer within 10 s by the slowest clock. Each must also return to three copies if a node can take the third.
The same faults, but for the load, also strike at random in the storms. [36b](bugs/36b-stalls-in-the-simulator.md) has how they failed at first.

**A wait of seconds fails a run.** A gateway has 10 s by the slowest clock, and a takeover 5 s more. After a node's death in a healthy cluster it has 4 s.
A general bound of 4 s was not possible: in 300 seeds, 41 waits were longer. Those that were traced came from the product's own timers of 4 to 7 s, or from a restored machine that was kept off.

**Seeds with snapshots** fill their disks as often as others. A snapshot counts towards a node's data until the manager no longer lists it. One seed in eleven builds a chain of 20, 70 or 256 before each storm, which prunes it.
Each audit must be able to take a snapshot. It reads snapshots, and checks their lists of changes against the history, also where the earlier one has been deleted.

**Readers** are paused and cut off, and must be answered at each audit, and beside the broken node if disks have room. A write that one has seen may never vanish.
**A verification** must end, and one that gave up in a storm must pass afterwards.

**Every log line counts as reached**, so a branch needs no counter for the fixed seeds to prove it taken.

## What it found

| | Bug | Mend | Kept out by |
|---|---|---|---|
| 1 | **Replicas diverged for good.** A follower in the midst of a copy found a new piece damaged and mended it from the third replica, which lagged. The copy then vouched for the old bytes. | During a copy the source must have applied all that the range shows. | `a_repair_does_not_undo_what_a_copy_has_brought` |
| 2 | A dead voter's replacement that died as it was promoted left two of four: a stall for good, with two sound replicas. It was known and thought rare, and was most of the 16 failures in the first 1,600 seeds. | Four voters count as the old three *and* the new three. Removing the dead voter first was the other choice; it stalls instead if that voter was only late. | `a_replacement_that_dies_as_it_is_promoted_…` |
| 3 | A damaged leader that could reach only a laggard could neither mend nor copy, and kept the lead. | It steps down and lets the others stand first. | `a_damaged_leader_that_reaches_only_a_laggard_gives_way` |
| 4 | A leader whose every read failed mended for ever. Giving way only when the *same* range failed again was not enough: one seed took 28 s and one never ended. | It gives way on any damage within a second of a mend. | `a_leader_that_can_read_nothing_gives_way` |
| 5 | With nowhere else to put a copy, the manager destroyed a healthy voter that had returned. One more loss then left one of three. | The voter is reinstated, and a leader never takes back one that it has removed. | `a_written_off_voter_is_reinstated_…`, `a_target_goes_back_to_a_voter_…` |
| 6 | That mend had a race, judged all but impossible and met once in 10,000 seeds: a group that had just removed the voter was never looked at again. | Every moving chunk is looked at. | the same test |
| 7 | Queued copies began to a node that was gone. Each held one of the node's four places for 5 s, ahead of copies that a majority depended on. | They fail at once. | `copies_that_wait_for_their_turn_…` |
| 8 | A follower's replies to a copy were dropped while it thought its leader silent, and the leader waited 5 s. | The follower ends the pass when it hears the leader again. | seeds only |
| 9 | A node that refused large writes for lack of room did not count as full, so it neither said so nor released its logs. | The store is told of the refusal. | `full_disks_still_elect_fence_read_and_trim` |
| 10 | One lie about the term made a replica save a state that its node could not start from. | No election beyond the limit. | `tests/fuzz.rs` |

No seed has found a wrong answer to a client. Bug 1 would have become one at the next election. It showed
only once followers were made to look for their damage, by asking them for digests: scrubs are too slow.

Three failures were the simulator's own. It stopped the manager before a new chunk's replicas had been made;
it allowed 60 s for repairing 86 chunks one at a time; and it allowed an empty store 1 MiB, less than its journal.
[A review](changed-tests.md) has since narrowed the last two allowances.

## The soak

At `cbc7aa5`, with all of these mended, seeds 2,000,000 to 2,009,999 passed: 118 virtual hours in 434 s on 10
threads of a machine that was busy with other work. The 10,000 seeds before those had found bug 6.

| Reached | Times |
|---|---|
| Faults | 889,416 |
| Changes acknowledged; reads checked | 10,802,942; 3,933,573 |
| Elections; those that met holes | 357,682; 4,445 |
| Holes filled from a voter; made no-ops | 6,036; 9,331 |
| Passes of copies; ranges mended; suspects cleared | 184,674; 234,608; 214,586 |
| Border writes that a takeover kept; aborted | 2,641; 4,633 |
| Outages outlasted; disks that the operator vouched for | 10,445; 10,423 |

The fuzz test passed 3,000 seeds of garbage and lies, within 256 MiB for the whole cluster.

## After every start became untrusted

Each row is a new range of seeds on a new build, so none was played twice to get a better result, but for the 500 that are marked.

| Build | Seeds | Wrong answers | Stalls | Other failures |
|---|---|---|---|---|
| The new rule as first merged | 300 | 0 | 2 | 6 broken invariants |
| With restored gateways, and the stricter operator | 300 | 0 | 6 | 15, the simulator's own |
| [150](bugs/150-restored-gateway-vouches.md) fixed | 400 | 1 ([151](bugs/151-order-around-a-forgotten-number.md)) | 8 | 0 |
| 151 fixed | 500 | 0 | 6 | 0 |
| Vouches during moves and beside full or hung disks; the same 500, and 1,000 more | 1,500 | 1 ([153](bugs/153-write-from-before-a-restore.md)) | 3 | 2, the simulator's own |
| 152 and 154 fixed | 1,000 | 0 | 3 | 1, the simulator's own |
| 155 fixed; 153 avoided; half of 157 excused | 668 | 0 | 1 | 0 |
| 156 fixed; 157 excused | 3,762 | 1 (153 again) | 2 | 1 broken invariant |
| 134 fixed, and 155 for hung reads; 153 avoided in both forms | 3,250 | 0 | 1 | 0 |
| 200 and 201 fixed, and no longer excused | 5,304 | 0 | 3 | 0 |

Most stalls had one shape: a rule that was written for "an untrusted voter is rare, and then all three must vote" now met an untrusted voter after every restart.
Every wrong answer came from restoring a gateway, which nothing had done under load before.

Two failures have no confirmed cause. In one, a full follower needed a resync from a full leader while the third node was paused, which looks like [75](bugs/75-full-follower-with-the-second-copy.md).
In another, `Log::check_invariants` found an acknowledged slot whose entry was not synced. By reading, a resync's rewind does that to an entry that was already applied, which would be harmless.

The one stall in the 3,250 was a replica that had forgotten an entry and was still trusted. Its snapshot was taken before its first pong, which is the limit that bug 190 left:
a peer that never heard from the node's first life cannot notice. With two more faults that is a wrong answer. We thought that only dropping a new node's exemption would be exact,
but the manager can tell the two lives apart ([260](bugs/260-new-node-restored-beside-a-stranger.md)).

The last two rows have four stalls in 8,554 seeds, where 0.1.0 had one in 10,000. Of the last three, [261](bugs/261-vouch-for-four-across-a-cut.md) and
[263](bugs/263-leader-gives-up-a-resync.md) were fixed first, and then [262](bugs/262-restarted-voter-missed-a-move.md).
The 10,000 seeds from 20,000,000 had four more stalls, each of its own kind: bugs [290](bugs/290-write-cancelled-for-a-blocked-trim.md) to [293](bugs/293-status-names-an-unlogged-target.md).

## Can it fail?

`tests/history.rs` feeds the checker each kind of wrong history, and rolling back all three disks fails a
whole run. With the mistakes of `consensus`'s `planted-faults`:

| Mistake | Caught by |
|---|---|
| `IgnoreLookBehind`, `ApplyDuplicate`, `SkipCheckpointed` | seed 0 |
| `RetryOverSuccessor` | seed 23 |
| `AckBeforeSync`, `SuspectVotes` | seed 49 |
| `ReadUnconfirmed` | a scenario; no seed in a run that was cut short |
| `NoSeal`, `AbortWithoutEntry` | **nothing in 1,500 seeds** |
| `ChangeBeforeBarrier` | not measured |

Those need messages to overtake each other in ways that streams seldom allow. They are `parvol-model`'s to catch.

`tests/rollbacks.rs` plants the old rule, under which a witness proved a disk. Seeds then find bugs 47, 45, 44 and 65 after about 10, 3, 4 and 24 rollbacks of their kinds.
Sixteen scenarios each remove one new condition and must then give a wrong answer: five for a node's own proof, ten for the vouch and the owner's receipts, and one for fingerprints.
They take a few seconds together. Three things that they needed were not obvious:

- A fourth node. With three, cutting a node off from one peer and stopping the other isolates it, which hides the condition under test.
- Earlier writes. A new connection must be proved, which a one-way cut prevents.
- The jump in terms can be removed only together with the owner's floor, or the owner just ignores every answer.

Only the model catches the removal of these: the fence beyond a hole, shared terms, two pairs from one vouch, and the rules against clones other than distrust in a new era.

## Not simulated

The NBD server, TLS, HTTP, etcd and the Linux side of `io`. The network has latency and no bandwidth, and
so has a disk unless a fault limits it. Where disks are full, a stall is found only if it lasts a minute. No snapshot is taken of a detached volume, and no reader is restored from memory. Opening a store takes no virtual time.

A soak of 3,500 seeds at 65bd300 found no stall, apart from those of bug 270, which it then excused.
