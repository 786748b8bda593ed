# The owner agrees in its request

## The problem
In the safe mode a mount delivered 76% of `steady`, whose log has one append in flight. That is a matter of the wait alone: 1,000 appends a second need each to take under 1 ms.
Traced appends spent 421 µs between reaching the leader and leaving it, against 90 in the waived mode. That was 70% of the difference, and is the [witnesses'](witnesses.md) round trip.
It is long because a volume of 200 chunks has about one entry in each step of a chunk, so every page costs six more messages and the loops queue. Alone, the round trip takes 70 µs.

## The design
It is the third way of [round-trip.md](round-trip.md), and [protocol.md](../docs/internals/protocol.md#pledges) has the rule. No disk holds an entry without two witnesses, as before, so there is no losing branch and nothing to join.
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
The simulator played 119 new seeds that begin with a rollback of a disk or a resume, and none failed. [One fixed seed](bugs/1703-stalls-of-the-final-soak.md) now stalls.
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

## Shared reads stay in the waived mode
A chunk gets a new leader, and its owner writes to it. The owner is then resumed unnoticed from before both. It reads that chunk from the old leader. No other chunk has seen anything,
so a round of any other confirms the read just as it must in the run without the write. Only the chunk's own majority can tell them apart.
