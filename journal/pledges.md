# The owner agrees in its request

**Pledges were removed before the release,** [because they weakened C8](#why-they-were-removed). [pledges.patch](pledges.patch) undoes the commit that removed them, and then needs `make golden`.

## The problem
In the safe mode a mount delivered 76% of `steady`, whose log has one append in flight. That is a matter of the wait alone: 1,000 appends a second need each to take under 1 ms.
Traced appends spent 421 µs between reaching the leader and leaving it, against 90 in the waived mode. That was 70% of the difference, and is the [witnesses'](witnesses.md) round trip.
It is long because a volume of 200 chunks has about one entry in each step of a chunk, so every page costs six more messages and the loops queue. Alone, the round trip takes 70 µs.

## The design
It is the third way of [round-trip.md](round-trip.md), and these were its rules:

1. A leader *invites* pledges in its announcements while both followers are in sync. The owner then agrees to each next write's slot in its request, which is the *pledge*.
2. If the write gets that slot, the leader sends it at once. A trusted follower that agrees is the second witness, so it stores the entry and echoes.
3. The leader writes its own copy at the first such echo. If the slot goes to anything else, both followers must be the witnesses.

No disk holds an entry without two witnesses, as before, so there is no losing branch and nothing to join.
A write costs two echoes more than in the waived mode, where it cost three announcements and three echoes.

| What had stood in the way | Answer |
|---|---|
| The chain covers what only the leader knows | It did not. It covers the command's number and fingerprint. |
| An append overtakes pages | In such a chunk only appends are pledged, and only when the owner has heard of every earlier command's slot. |
| A pledge cannot be taken back | The leader invites pledges only while both followers could make up for a broken one, and recalls that before an entry of its own. An election is the last resort. |

## What it gains
`parvol-bench steady --brief --rounds 1 --seconds 3 --size 512M --age 768M --volume-only`, three times on an idle machine of 32 virtual cores, with a disk each. All rows are one build, which had a switch for the
gateway's choice, and lacked the last fix below. Cells have the runs in order, in µs.

| The log | p50 | p99 | % delivered | CPU for a request: nodes + gateway |
|---|---|---|---|---|
| A mount, waived | 630; 732; 738 | 2,024; 2,436; 2,462 | 100; 98.9; 96.8 | 431 + 227 |
| Safe, without pledges | 1,005; 1,480; 1,268 | 2,715; 4,045; 3,411 | 90.3; 62.2; 72.2 | 457 + 233 |
| **Safe, with them** | 735; 859; 807 | 2,286; 2,572; 2,481 | 100; 98.6; 100 | 436 + 224 |
| NBD and one chunk, waived | 440; 488; 467 | 1,140; 1,321; 1,110 | 100 | 377 + 159 |
| Safe, without pledges | 567; 730; 638 | 1,384; 1,950; 1,541 | 100 | 392 + 168 |
| **Safe, with them** | 494; 576; 549 | 1,308; 1,561; 1,449 | 100 | 386 + 184 |
| Safe, with pages pledged too | 763; 829; 760 | 3,115; 5,868; 2,079 | 62.2; 54.2; 74.5 | |

Through a mount the p99 is 1 to 13% above the waived mode's. **With the log and the pages in one chunk it is still 15 to 31% above,** since the slowest appends are those that meet pages on their way, and they have no pledge.
A lone write takes 0.68 ms in the scenarios' virtual time, against 0.86 before, 0.71 at level 2 and 0.61 waived. The rest is that the leader's own disk no longer has a head start.

## How it was checked
The model's search `pledges` is exhaustive at 32,503 states. None of 90,000 walks through a resume with pledges forked or stalled, nor any of 1,000 with the other faults, of which only 55 had a pledge.
The simulator played 119 new seeds that begin with a rollback of a disk or a resume, and none failed. One fixed seed, 266, stalled with them.
Two of its scenarios had relied on a race that now goes the other way, and force it instead. `keeps_rival_branches` holds back the holder's objection, so that the leader writes its rival entry.
`a_leader_whose_reads_hang_is_replaced_although_a_follower_missed_a_move` lets the newcomer meet its peers before the laggard dies, and asserts that the laggard has missed the move. What both then check is unchanged.

Not done: faults on real processes, PostgreSQL, pages flat out, and a run in turn with 0.3.0.

## Other designs
| Design | Verdict |
|---|---|
| Pledge pages too, so that an append waits for those before it | Built, and far worse: the last row. Its stalls of 0.2 s fit the overtaking below, and it was not run again after that fix. |
| The leader asks the owner to order the pages that it is ready for, on the log's connection | No pledge could then be broken, and every append would have one. Pages would keep their round trip, and wait without a slot. **This is the one to try for a shared chunk.** Judged on paper. |
| Followers echo to each other | Saves half the round trip, and adds messages. On paper. |
| The leader writes its copy at the first ack, with no echo | Saves the last two messages. A write then waits for both followers, or for two disks in a row. On paper. |
| The owner alone decides, so the leader can write at once | Every fence and change of members would need the owner or an election. On paper. |

## What went wrong on the way
- **The leader's own entries broke pledges.** A follower was wiped under load, the change of members took a pledged slot, and the leader had to give way. Hence the recall.
- **A follower refused a pledged entry that a later chain had overtaken,** because it had no value for that slot. It then had a hole until the leader's timeout. It now needs only to be sure that it has agreed to no rival.
- **An ack can overtake its echo,** and the leader would have applied an entry that it had yet to write. Such an ack counts only as far as there are witnesses.
- **A follower that holds a slot without witnesses no longer proves a resume.** It says whether what it holds is on the announced chain.
- The new walks and the argument found three older bugs: [2320](bugs/2320-witness-to-the-loss-of-an-applied-write.md), which lost a write, [2321](bugs/2321-three-stalls-after-a-resume.md) and [2322](bugs/2322-readmitted-without-its-echo.md).

## What it costs
A write waits for the slower follower if its pledge is broken. That takes a command that is over a millisecond later than one that was sent after it, or one that is put off for lack of room.
If a follower fails just then, the chunk waits until it is lost, and then for an election.

If the leader and the owner are *both* resumed, on two machines, a fork was always possible. It took a holder that objected later than the two others agreed. Now the other follower stores the first pledged write at once, so it is certain.

## Why they were removed
A leads, and answers a write *w* with B. C has not heard of it. A and the owner, on a machine of its own, are both resumed unnoticed, and the owner writes *x*. The model played each order in which A can hear its witnesses.

| A hears | Without pledges | With them |
|---|---|---|
| B before C | No disk gets *x*. The next owner reads *w*. | C stores *x*, which is not answered. B and C have forked, neither is the odd one, and the chunk waits for an operator. |
| C, B, the owner | The same. | ***x* is answered,** and B is set aside with *w*. The operator can only discard that answered write. |
| B last | *x* is answered, and B is set aside. That is the limit of C8. | The same. |

The nodes' scenario of the first row agrees. Without pledges the gateway fails *x* and stops, and its successor reads *w*. With them C stored *x*, and the write still had no answer after 20 s.
There the holder is seldom first, since the connections that carried *w* are dead and A takes 2.2 s to find out. With nothing held back, *x* was answered under all four seeds, with pledges or without.

Reads did not depend on pledges. They showed an older fault, [bug 2323](bugs/2323-holder-confirms-a-stale-read.md).

| Rule | Why not. All were judged on paper |
|---|---|
| C gives way to B's objection | It leaves the second row. And "A has nothing, B has *w*, C has *x*" looks the same with the names swapped, so C needs A's word that *x* was never answered, which a crash of A loses. No replica can replace a stored entry, so C would be erased on that word. |
| The answer also waits for the owner's echo, or for both followers | It ends the second row and leaves the first. Both rules together need a new message, an automatic reset and a change to the merge, and are still worse if A crashes. |
| C stores *x* only once A or B has confirmed it | That is the round trip again, or half of it with more messages. |

**What the removal costs** is the step between the rows "with them" and "without pledges" [above](#what-it-gains). Through a mount in the safe mode, `steady` falls from 99 to 100% delivered to 62 to 90%,
and the log's p50 rises from 0.8 ms to between 1.0 and 1.5. Over NBD the p50 rises from 549 to 638 µs, and the p99 from 1,449 to 1,541. pgbench had 0.47 of a local disk [before them](figures-of-0.4.md#a30a5ea7-beside-030) and 0.52 with them, though other changes lie between.
The waived mode never used them. Nothing was timed again for this.

The fixes of bugs 2320 to 2322 stay. Directed scenarios replace the tests that reached the last two by way of pledges.

## Shared reads stay in the waived mode
A chunk gets a new leader, and its owner writes to it. The owner is then resumed unnoticed from before both. It reads that chunk from the old leader. No other chunk has seen anything,
so a round of any other confirms the read just as it must in the run without the write. Only the chunk's own majority can tell them apart.
