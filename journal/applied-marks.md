# The store records what it has applied

## The problem
An election on an owner's vouch may drop an entry. A replica must not join it if its blocks show that entry. After a crash it knew only its last checkpoint and the stamps of its blocks,
so it guessed, and any doubt cost a mend. A log-only leader has no blocks to mend with, so the chunk waited, and was lost with the third disk ([bug 984](bugs/984-doubt-beside-a-log-only-voter.md)).
Four rules about stamps had narrowed the doubt, and none could end it: a trim stamps a whole MiB, and a resync named only its highest stamp.

## The options
| Option | Outcome |
|---|---|
| More rules about stamps | A trim of a hole leaves no trace of its own, so no rule can be complete. |
| Save the state whenever an entry is applied past a hole | A state is some hundred bytes, and a busy chunk does that in most steps. It also says nothing of the entries that were applied in order since. Judged on paper. |
| A leader sends no block until its prefix has passed the block's stamp | No new message, but a deadlock: the hole may need the very follower that waits for the resync. Judged on paper. |
| **A mark for each held entry, and a set of slots with each piece** | Chosen. |

## What was built
- A held entry is *applied*, *not applied* or, if it was stored below level 3, *unknown*. The mark is a journal record of about 20 bytes that goes just before the entry's change to the blocks, in the same commit. So it adds bytes to the journal, and no write or sync.
  A second copy of an entry keeps the mark, and a mend clears it.
- A piece, a trim of a resync and a repaired block come with the slots that their source shows. The receiver keeps those up to the piece's stamp in `foreign`. A checkpoint already listed its own.
  A message without the set means "anything up to the stamp", so level 2 needs no code of its own.
- One rule joins two notes of foreign blocks: the later slot, the later term history, and both sets. That replaced the special case of [bug 1420](bugs/1420-checkpoint-under-an-older-note.md).
- `check_stamps`, `replica/stamps.rs`, the search for a retry that overwrites, and the replay of look-behinds that guessed what could have been applied are deleted.

The highest stamp still bounds the unknown entries. Without it a mistaken trust at level 2 would no longer be noticed after a crash.

## What it gained
The model's walks from seed 6,000,000,000 restore no disk, and leaders often crash past a hole.

| Walks that stall, or that lose their chunk with one disk | Before | After |
|---|---|---|
| 3,000 at level 3 | 5 | **0** |
| 3,000 at level 2 | 11 | 14 |

At level 3 no replica diverges in them, unless its leader has [forgotten its terms](bugs/1821-forgotten-term-beside-a-log-only-replica.md). Level 2 pays for the deleted rules about stamps.

It does not end [705](bugs/705-diverged-replica-waits-for-the-third.md) or the first form of [1034](bugs/1034-diverged-beside-log-only.md), in which a replica has really applied the dropped entry. It ends their forms that took only crashes.

## Data that rests on one disk
Bug 984 was the one case in which crashes and a full replica let a single destroyed disk cost a chunk: two disks held the data, and one could not use it. What remains starts with a fault that has destroyed a copy.

| Case | Why no rule can keep two copies |
|---|---|
| A copy of a recent write is damaged, or its disk is lost, while the third replica is behind or full | A write is answered on two disks, so that it never waits for the slowest. One fault then leaves one, until the third has room for it. |
| A disk is rolled back and vouched for, and then becomes log-only beside another log-only replica | The rollback took a copy. But the replica also gives up blocks that it still had, which is **not** proved necessary: it could refuse, and the chunk would wait for the absent voter. It was not tried. |
