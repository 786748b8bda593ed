# Standby room: what a full node keeps so that it can stand in

**This is not in the product.** It is [a patch](standby-room.patch), with its tests and documents. It ends the stall that showed on real processes, but does not pass
the check below, and nobody but its author has tested it. With the patch, bug 1180 needs its line in the index.

## The problem
A full replica falls behind while the other two go on. When one of those fails, the group needs the full one to hold the whole log. It may skip what both
others hold and know to be committed. It must store the rest, its *debt*. Three things left that debt without room.

- Each chunk was always allowed one write, whatever the full node could spare. Six volumes with writes of 32 MiB owed 198 MiB to a node with 8 MiB.
- Nothing bounded the debt of a voter that was down.
- The debt was taken to end when the leader had applied a write. Its successor did not know that.

It showed on real processes with default settings and a node of 1 GiB ([bug 88](bugs/88-headroom-used-up.md), [bug 125](bugs/125-suspect-beside-a-full-follower.md)).

## The check
`World::try_losing_each_voter_while_full` copies the model's world, takes one voter away, and leaves every disk only its headroom of one write. If the others would serve
with room, they must serve a takeover, reads and a trim without. Two scenarios make it after every step. A walk makes it every 50 turns, since even that takes
about 5 s of a core for each walk. These are the walks from seed 2,000,000,000, with one chunk and a checkpoint after each entry. A walk ends at its first failure.

| Rule | Does reserved room stay? | Walks that fail |
|---|---|---|
| As it was | no | 41 of 100 |
| Every voter's whole debt fits its headroom, reserved or not: a prepaid tail | no | 19 of the 91 that ended in the time allowed |
| As it was | yes | 40 of 100 |
| Only the debt that has no room reserved must fit | yes | 25 of 100 |
| The same, with urgent checkpoints (see below) | yes | 27 of 100 |

**No rule passes.** Only the prepaid tail's rule of admission was modelled, and not its freeing of a tail or a checkpoint that keeps one. Of the last 27:

| Walks | The state before the trial | Why no bound on writes helps |
|---|---|---|
| 6 | A survivor's headroom was used already. | A complete replica that stores a debt keeps it as blocks. |
| 10 | A second host was down. | Not traced. A restart forgets the commits since the last durable checkpoint, and a leader's reservations. |
| 2 | A move had begun. | Not traced. |
| 9 | None of those. | Eight such walks were read under the row before. In four, several writes were undecided after earlier crashes. In two, one survivor was log-only and the other behind it. Two were not understood. |

So the bugs are narrowed and stay open, and the walks with this check are an expected failure.

## Options
| Option | For | Against |
|---|---|---|
| Allocate one longest write for each replica | No messages. | 13 GiB on a node of 400 replicas, and 20 GiB for an empty volume of 2 TB. It fails the check too. |
| Allocate that for each chunk that is being written | Volumes stay thin. | A node that is full already cannot allocate it, and that is when it is needed. |
| A larger headroom | One line. | It moves the bound from one number of volumes to another. |
| Stop writes while any replica is full | Simple. | A full node is then worse than a dead one, and a voter can still miss writes and return full. |
| Send a write only once the leader has synced it, so that a follower can tell that it is held twice | It needs no room. | A leader whose follower dies still has a write that it can neither drop nor commit. It also changes the argument for safety. |
| Let a log-only replica erase its blocks | It frees much. | It gives up a copy for the sake of service, and a new chunk has no blocks. |
| **One longest write for each node, lent to one peer at a time** | 36 MiB for each node. It only makes writes wait, so it cannot lose anything. | Long writes beside a small, full node take turns. |

Only the first and the last were tried. The others were rejected by argument.

## What was built
- `consensus/src/group/standby.rs` has the rule: a write that a voter has no room reserved for waits until that voter's node keeps room for the debt and the write.
  It replaces two guards. The debt ends when the other follower has applied the write, so a leader announces the commit of a long one at once.
- `node/src/space/standby.rs` has the loan. Each peer has a share of the spare room that needs no message, as before. What exceeds it needs the loan, which is renewed with each ping.
  Waiting peers and waiting writes are served in order. It takes two new messages, so below level 2 each chunk is still allowed one write.
- A node promises no room that its file system did not have a second ago, and keeps a dead peer's promises for 3 s, for the successors of its leaders.

The credit protocol, log-only replicas and the rules for cutting a resync short are unchanged.

## What failed on the way
`node/tests/scenarios/standby.rs` plays six chunks beside a node of 64 MiB, with every size a sixteenth of the real one.

| Failure | Change |
|---|---|
| After all three nodes lost power, writes were undecided. We guessed that a checkpoint's save had been put off, and made it urgent beside a full voter. | Taken out again. That run was at level 1 by mistake. At level 2 it passes either way, and the walks gained nothing. |
| A node died just as another's file system filled. That one had promised room from a capacity eight times its file system. | It promises only what the file system has. |
| Stores kept the room from eight times its size. Two tests on real nodes of 320 to 400 MiB then failed, one because its writes stalled. | They keep it from sixteen times, so it takes a sixteenth at most. |
| With a standby room of one write in every run of the model, five scenarios no longer reached their states. A real node's share allows those states. | Only the check's own runs have that bound. |

One change came from reading. When a node goes silent, the first group to notice spends the room, and the others would have concluded that waiting is useless.
They now wait a second longer.

## Cost
A store of 576 MiB or more keeps 36 MiB more from writes. A smaller one keeps none. While every voter has credit, a write takes the same path as before.

Six volumes wrote 192 MiB each, two writes deep, beside a full node of 1 GiB, in alternate runs. The machine was overloaded, and only the earlier program was a release build.
So the figures show that writes go on, and may hide a loss of a third.

| MiB/s | Before | After |
|---|---|---|
| Writes of 1 MiB | 149, 202, 339 | 159, 151, 200 |
| Writes of 32 MiB | 96, 112, 251 | 85, 178, 129 |

In the same 292 seeds that are short of space, the simulator's operator had to act at a limit of C11 eight times before, and twice with a first version.
A later version had six in 394 seeds. Many of its nodes are too small to keep standby room.
About 1 seed in 100 stalls unexcused, with one node broken and another untrusted. Seeds do so without this change too, such as 2300000200163.

## What is left
- **Room that is used for good.** Writes go on when the full node has no spare room for them, since C11 promises that, and the next failure then stalls.
  The room comes back only if the replica that used it was log-only. Making a complete one log-only for that purpose would give up a copy.
- **A full node that is down** cannot lend. Each peer then counts on the standby room unasked, so two can overdraw it. A peer that has restarted since knows no bound.
- **A restart** forgets the commits since the last durable checkpoint. The room allows for 2 MiB of those, in one chunk.
- **Holes.** A file system that something else fills still takes reserved room back ([75](bugs/75-full-follower-with-the-second-copy.md), [76](bugs/76-two-full-followers.md),
  [77](bugs/77-damaged-entry-beside-a-full-candidate.md)). The next thing to try is credit only from blocks that the file has.
- **Trims that free nothing** use the same room without bound, and [78](bugs/78-overgrown-lineage.md) is not about bytes.
