# Standby room: what a full node keeps so that it can stand in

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

**No rule passes.** Only the prepaid tail's rule of admission was modelled, and not its freeing of a tail or a checkpoint that keeps one.

Those runs also took a voter away while another was stopped or untrusted, which is two failures. The check now has C11's premise: all other voters run, undamaged and trusted.
That took the failures from 26 to 14, in a run whose resyncs also left the standby room alone. All 14 were read:

| Walks | The state before the trial | Why no bound on writes helps |
|---|---|---|
| 8 | The group had yet to serve again after an earlier failure, in one case amid a move. | A restart forgets the commits since the last durable checkpoint, and a leader's reservations. So several writes are undecided again. |
| 3 | A survivor's headroom was used already. | A complete replica that stores a debt keeps it as blocks. |
| 2 | One survivor was log-only, and the other lacked 13 or 32 entries. | Short trims are not held back for a debt. In the model five of them take as much room as a write. |
| 1 | A survivor used its headroom before it became log-only. | Not traced. |

Holding writes back while the room is used up left 12. It was not kept, since C11 promises writes while two replicas have room.
Keeping the model's resyncs out of the standby room was not kept either: the scenario of bug 75 then stalls.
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

## Real blocks
Promises first rested on the free space of the file system, which something else can take ([bug 1402](bugs/1402-promises-without-blocks.md)). Three scenarios fill it at different moments.

| Rule | Scenarios that fail | Against |
|---|---|---|
| Count what the file system had a second ago | 3 | |
| Allocate the standby room, and keep it when the file system fills | 1 | |
| Also give credit and shares only from allocated blocks | 0 | On files of 8 MiB, five other scenarios failed. Three no longer reached their states, one changed leaders, and one met [bug 1401](bugs/1401-leader-gives-way-in-vain.md). |
| **The same, but only in a store that has standby room** | 0 | A store under 576 MiB, or a small file with an `initial_size` under 36 MiB, keeps the first rule. |

An independent tester then found these regressions on real processes. None lost anything.

| Regression | Change | Before | After |
|---|---|---|---|
| A node that had filled under 0.2.0 had no share to give, so every write queued for the loan. | The shares come to at least an eighth of the headroom, and each chunk may have one write of 16 KiB in flight. | 100 writes/s | about 900, in a debug build on a busy machine |
| Beside a dead node with room, short writes starved those of 32 MiB, and snapshots failed for it. | Debts may take half of the room that a dead node had. A long write keeps its place for a second, and a roomy node gives twice the credit that was asked for. These were not measured apart. | up to 9 s | 1.5 s; 1.1 s without standby room |
| A chunk behind a hung disk kept its debt, and stopped other volumes. | A debt counts for 2 s after its group last applied anything. | no write in 40 s | all write |
| With no fault, long writes were refused while young files grew, and snapshots failed for it. | A leader holds a write for up to 2 s while it waits for credit, growth or a loan. | 3 of 10 snapshots | 0 of 7, in one run |
| On nodes of 1 GiB that had filled under 0.2.0, releasing the reserve gave no room. | At level 1 that releases the standby room too. At level 2 it remains, and the changelog has the step. | 0 MiB | 32 MiB |

## Cost
A store of 576 MiB or more keeps 36 MiB more from writes. A smaller one keeps none. While every voter has credit, a write takes the same path as before.
A new file of 64 MiB has little credit to give, so long writes wait for a ping, or for the file to grow, until it holds some hundreds of MiB. That was not timed.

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
- **A restart** forgets the commits since the last durable checkpoint. The room allows for 2 MiB of those, in one chunk. The next thing to try is a commit index in each stored entry.
  It changes the format and the argument for safety.
- **Holes.** A file system that something else fills can still take room back from a store without standby room, or from one that is down
  ([75](bugs/75-full-follower-with-the-second-copy.md), [76](bugs/76-two-full-followers.md)).
- **Trims that free nothing** use the same room without bound. Keeping them out of it would stop all short trims once a debt has been stored, so that was not built.
