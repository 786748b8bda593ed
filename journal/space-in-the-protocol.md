# Space is part of the protocol

## The problem
Six stalls were reproduced on real processes with small disks, and none had shown in the simulator, which enlarged a disk
whenever a run could not finish.

- With two full followers, a takeover and an election never ended.
- A full follower never applied the trim that would have freed it.
- A resync went by offset, filled a node that was 60% used, and started again for ever.
- One full leader stalled its chunks in a cluster that was 44% used.
- A million trims stopped all three nodes, which then could not open their stores.

The first four have one cause. A leader checked only its own disk, and a follower without room dropped the entry. Everything
that could have freed room then waited behind that slot.

## Who must have room
| Option | For | Against |
|---|---|---|
| Nobody promises; drop a stuck entry by an election | No new messages. | It needs both followers. With one down, the entry may be committed and cannot be dropped. |
| Every reachable replica, as Ceph does | A full replica never falls behind, so any election works. | A full node is then worse than a dead one: one file system filled by logs stops the database. |
| **A majority** | One full node costs what one dead node costs. | The full replica falls behind without bound, and the next failure needs it. |

These were compared by argument, and only the last was built. The first remains as the way out when a promise is broken, since a
file system can take back room that the store has not yet grown into. It needed no change to the merge: the leader withdraws,
the followers elect one of themselves, and entries that neither has are skipped as usual.

## Credit between nodes, not between replicas
A node has 400 replicas and at most 31 peers. Credit for each group would divide the free space by 400, and an idle group's first
write would have to ask for some. Credit for each pair of nodes travels in the pings that exist. Each grant replaces the last, and
each ping restates what is still in flight, so a lost message or a restart leaves no count to repair.

A follower's reservation is always a prefix of the log. Reserving entry by entry would let two followers take turns, each with
holes that only the other can fill; once both are full, neither can win a merge.

## A majority was not enough
With the rule alone all six cases passed. The simulator, given finite disks, went from 154 stalls in 211 seeds to 32 in 105.
Nearly all of those were one replica down, or recovering from a power loss, and another full and far behind. A seal needs a
majority that holds the whole log, so the chunk could not even be read, although its leader had every byte.

| Option | Why not |
|---|---|
| Call it two failures | A power loss with all three nodes back would still need the operator. |
| Record the missing ranges in the store as damage | Exact, but up to 80,000 ranges for a chunk, to be written on a full disk. |
| **One saved slot: "my blocks may lack what came after this"** | Chosen. The replica's blocks are then unusable as a whole until a copy finishes. |

The danger is that the last complete replica that is up is destroyed while the other is behind the incomplete one's log. Three rules
answer it: an incomplete replica releases nothing that another voter lacks, it never counts for a new write, and a follower that holds every write is never
made incomplete. A fourth came later. Taking a checkpoint discards a follower's entries beyond a hole, and the other follower
may lack those. We had thought that harmful only if the leader's disk were then destroyed. A seed of the simulator cut both followers short
in that state, damaged one page on the leader, and could never read it again. Such a follower is no longer cut short. The price is a stall
when both followers have holes and no headroom, which the simulator reaches and reports as a failure.

## What an independent review found
It found no wrong answer, and nine faults in the first version, eight of them with a test. Its search of odd writes and kills on nodes of
8 to 64 MiB stalled a read or a trim, with one node down, in about one seed in five. After these changes the variant with small writes did so in 2 of 240.

| Finding | Change |
|---|---|
| The writes in flight did not fit the full follower when another node died. | They are kept within its spare room. |
| Nor did a prepared cross-chunk write. | A copy that is cut short leaves the intent's payload out. |
| A paused copy asked for the room that it had once lacked, although the piece was an overwrite or had been trimmed (two findings). | The probe describes the next piece. |
| Each trim restarted an incomplete replica's copy. | The log runs beside the copy. |
| An incomplete replica released entries that the absent one needed. | It releases none, and trims wait instead. |
| A follower that lacked one entry got neither the log nor a checkpoint. | A follower that is being copied can also be sent the log. |
| Large overwrites on equal nodes ran on two copies, since one refusal started a copy. | Writes wait four timeouts for the follower, and a full leader keeps the entries that are on their way. |
| A copy that waited behind others held up a fence. | It starts at once. |

Two of its tests still stall, and now assert that: one write that is larger than the full follower's spare room, and more trims than an
incomplete replica has room to keep. Ending the first would mean answering for a write that only one disk is known to hold.

## What a second review found
It found no wrong answer in 3,260 runs of concurrent writes and trims with kills, power losses, wiped disks and damage. It found
six more ways to stall, which `node/tests/scenarios/full_follower.rs` now covers.

| Finding | Change |
|---|---|
| Each chunk kept its writes in flight within the full follower's spare room, and eight chunks together did not. | A node divides that room among its peers, and each peer sums over its chunks. |
| A follower with a little room set the pace for good: 2,000 overwrites took 14.3 s, against 70 ms beside one with none. | Only a whole timeout without a refusal restarts the wait for it, unless the others are short too. |
| An incomplete replica released entries by accepting a lineage that had forgotten their terms. | It keeps those terms. |
| A failover waited while 81 MiB were copied again, since overwrites always fit. One damaged page made that wait endless (two findings). | The copy is cut short as soon as the follower's node says that it is full. |
| The headroom that an incomplete replica had used never came back. | It releases what every other voter holds. |

Two first attempts failed. Restarting the wait only after a quiet timeout made three equally full nodes copy where they had
not before. And telling an incomplete replica what to release did nothing, since it applies nothing during a copy: the copy has to end first.

New seeds of the simulator then stalled in nine more ways, about one seed in 300 among those that are short of space.

| Cause | Change |
|---|---|
| A learner was promoted while a write in flight had no room on it, so no three of the four voters could store that write. | It is promoted only once it has room for the whole log. |
| A copy of heavily trimmed blocks needed more room for one piece than the follower had, and then advanced one piece in each quarter of a second. | Pieces shrink after a refusal, and the first probe follows in 20 ms. |
| A ping arrived after its sender had been found dead, and the room that it claimed was never taken back. | Promises to peers that are down are dropped at each housekeeping. |
| A leader with entries that nobody could store set no timer while both followers were being copied, so it never withdrew. | It sets one. |
| A follower kept an old cross-chunk write, or entries that it could not apply, and its copy waited for that room. | The copy is cut short, which releases them. |
| The leader's store had joined extents across trimmed sectors, so an overwrite looked like new data. | Blocks are compared, not bytes. |
| One of two incomplete replicas kept its whole log for the other. | The other takes a later checkpoint. |
| A node without replicas went on reporting itself full, so nothing was repaired onto it. | It keeps a timer until the report is true. |
| Abandoned writes waited behind a stalled one, and were cancelled one a second, or never. | The gateway drops those that it has not sent. |

Two of the review's findings are left, and stated as limits: a 4 MiB write that exceeds the spare room of a store whose file system filled early,
and a wait of 0.2 s when a follower on a 512 MiB node is paused under 1 MiB writes.

## What a third review found
It reviewed the changes above, and found that one of them was unsafe. To keep its entries, an incomplete replica put the terms of its old
lineage before those of the new one. We had argued that it had applied those slots, so that its account of them was final. But it may have
passed them by a checkpoint, and its account was then that of a sealed term. In the model, another replica applied a wrong entry. The old
terms are now kept only for the slots that it applied from its log. Neither the simulator nor the model's walks had found this.

It also found two more ways in which cutting a copy short left a committed write on the leader alone. No copy is now cut short while its
follower is known to hold the second copy of a committed entry.

The simulator then still stalled in about one seed in 400.

## One rule for cutting a copy short
One of those stalls was a loss of data. Two followers had committed three writes before the leader's own disk had them. The leader cut one
follower short, the other was rolled back, and the leader lost power. The rules had grown one case at a time, and each assumed something: that the leader
holds what it has applied, or that a voter about which a new leader knows nothing holds everything.

They are now one rule: **a follower gives up data only if the leader has synced it and another voter is known to hold it.** The hard part is a
voter that has been absent since before the election, which is the usual case, since its failure caused the election.

| How a new leader knows what that voter holds | Result |
|---|---|
| It assumes the best, as before | An applied write can be left on one disk. |
| It assumes the worst | Every failover beside a full replica stalls, against C11. |
| It infers it: whoever stored a write a whole window later had everything before | True, but useless for a replica that is fewer than 1,024 entries behind. |
| **Each replica saves the last slot through which each peer was complete** | Chosen. It costs one number in each append, and two in the saved state. |

We first lowered that number when a peer came back with an older disk. A chunk whose lost voter was being replaced then waited for ever. It
protected nothing: once one disk has lost data, a follower that is behind cannot make up for the loss of the leader as well.

The other stalls had these causes. Each was found by reading the state of the stuck group in one seed.

| Cause | Change |
|---|---|
| A follower that had missed only trims was refused its copy. The leader's store held zeroes where the follower had nothing, or the follower's index was not cached, so overwrites looked like new data. | A copy sends only the sectors that are not zeroes, and may use the headroom if it adds no data. |
| A follower needed 7 KiB to finish a copy that could not be cut short, and had 404 KiB of headroom. | A copy that the group needs may use the headroom if the rest of it fits. |
| A copy ended with a cross-chunk write that the follower already held, and asked for that room again. | It does not ask. |
| A follower had missed only the resolution of such a write, and its copy needed the room a second time. | It may be cut short, which releases the payload, while the others are current. |
| The only other holder of a follower's entries was a suspect, which could be cleared only after that follower had joined. | A suspect's acks count as evidence of what it holds now. |
| Two full followers each held writes that the other lacked, since each had lost its reservation for a hole. | An ack beyond a hole counts only while the hole fits the follower's headroom. A follower's headroom also pays for the applied entries alone. |
| A full leader tried to hand over only to its first follower, which was being copied. | It tries each. |
| An election waited for a replica that a full node had put off making. | A replica may be made in all but the last eighth of the headroom, and in the journal's reserve if another founder is down. |
| A lost voter was not removed because its successor was a suspect, which could not be cleared until that removal. | A suspect will do as the second complete replica. |
| A full follower kept one chunk's entries, and the blocks that they replace, until an idle leader told it of their commit. | It asks. |
| A write was cancelled for a trim that was waiting for a cross-chunk write, which another chunk had stalled. | Such a trim cancels nothing. |
| A write of the superblock took 250 ms while a full store went on committing, one journal page for each record. The journal ran out of room and the node stopped. | Commits wait for the superblock once half of the journal's reserve is gone. |

We considered a larger least headroom, which would have made most of these rare on the simulator's nodes of 4 to 24 MiB. It would have hidden them, and was not done.

## What a fourth review found
Nothing had checked the claim behind the rule, so the review added it to the model: after every step, each applied entry is durable on two
members. That found three more ways to leave an entry on one disk, reading found a fourth, and all are fixed.

| Finding | Change |
|---|---|
| An incomplete leader that met a damaged entry released its log through that entry. | It keeps the log, and gives way. |
| A follower's ack can say that it has joined before it names the sealed entries, so a copy was cut short past them. | A follower that has joined counts as holding them. |
| An incomplete voter could commit the removal of a voter whose successor held nothing yet. | The removal waits for the successor. |
| An incomplete replica lost its old terms, and their entries, when the leader's lineage began in the middle of a term. | The two accounts of that term are joined. |

## The follower has the last word
A fifth review found five more ways to leave a write on one disk, and a forgotten term that stopped a chunk for good ([02](bugs/02-forgotten-term.md),
[03](bugs/03-write-on-one-disk.md), [04](bugs/04-taken-for-full.md)). Patching had not converged, because the leader decided what a follower could destroy from a
picture of it that could be late, partial or not durable.

| Option | Result |
|---|---|
| Remove incomplete replicas | 64 of 296 seeds that are short of space stalled or reached a limit. A lost voter beside a full one could not be replaced. |
| Add the new cases to the leader's rule | Each review so far had found more. |
| **The leader says what the others hold, and the follower says what it holds** | Chosen. The leader's picture of the follower now only saves asking in vain. |

Three things became simpler. "The leader and another voter" became "a majority without the follower", which needs no cases for four voters or for
a leader that is being removed. A follower that may have forgotten something counts as holding everything. And since no term is forgotten while a member
may need it, an incomplete replica no longer joins its old terms to a new lineage, which had been the source of two findings above.

The price is one more way to wait for room. If both followers are full and behind and one of them was rolled back, neither is cut short. The rolled-back
one used to be, and then voted again while what it had forgotten was on one disk.

The count of copies had asked only whether an entry was on two disks. The model now also destroys each disk in turn and demands a read, which is how the
forgotten term shows. That check found one hole in the new rule: saved evidence about a silent voter may predate that voter's own rollback.

## What still stalls
`make soak` once failed about 5 seeds in 10,000. [36b](bugs/36b-stalls-in-the-simulator.md) has the cause of each. Two kinds remain, which the simulator
does not excuse, so **a long soak can still fail**. Neither gives a wrong answer, room ends both, and each is an expected failure in `model/tests/scenarios/known_issues.rs`.
- **A full follower holds the only second copy of a write, has no room for what it has missed, and the third voter is down.** Cutting its copy short would leave that write on one disk.
- **Both followers have no room at all, and each holds entries that the other lacks.** The leader has every entry, but a seal needs a follower with the whole log.
  Letting a candidate drop the entries that a majority is known to lack would help only if one follower held all the rest.
  Followers now [avoid the commonest way into that state](bugs/105-last-room-spent-beyond-holes.md).

A later soak found two more: [a removed replica keeps its space](bugs/124-removed-replica-keeps-its-space.md) while the managers are down, and
[a suspect is not cleared beside a full follower](bugs/125-suspect-beside-a-full-follower.md).

The partial failures have found two more, which are fixed: [86](bugs/86-leader-without-descriptors-beside-an-incomplete-follower.md) and [87](bugs/87-moves-back-behind-a-cut-link.md).

Two walks that are short of space still fail, both beyond the range that `make prove` runs: 1,000,033,791 and 1,000,041,054. The most current voter has a
damaged entry, and the next has no room for its merge ([36a](bugs/36a-failing-walks.md)).

## Trims
A trim added metadata in three ways, and each needed its own answer, because a long trim must never be refused.

| What it added | Now |
|---|---|
| A stamp for its range, even where nothing was written | A trim of unwritten space changes nothing. Stamps are bounded by the data beside them, and merged beyond that. |
| A second extent, when it fell inside one | Only a trim under 16 KiB can. Those are charged against the headroom, and compaction joins the extents again. |
| Its entry | A full node releases its logs. |

## An append's report
It was suspected that the report of one append could vouch for a second append of the same entry. It could: release and append
again while the first write is in flight, and a power loss after the first report keeps the release and loses the second write.
A store test shows that. Within one replica an urgent save lies between the two and holds back the ack, so it took a replica that
was destroyed and made again. The store now reports neither append until both are durable.

## Wrong guesses
- **Standing credit seemed harmless at a quarter of the room.** A write that needed more than the other three quarters then waited
  for ever, on a node that did not call itself full. An existing test caught it at 128 KiB writes. Unused credit is now recalled.
- **Handing back to the preferred leader only if it had as much room as the present one** kept a small node from ever leading. It
  is now enough that it has refused nothing for two seconds.
