# Two of three witnesses

## The problem
A leader that is resumed from an image of its memory could fill its slots twice. 0.3.0 let the log fork and [joined the branches](ending-a-fork.md), which left bugs [1100](bugs/1100-fork-of-released-entries.md),
[1101](bugs/1101-write-and-cancellation-on-two-branches.md), [1103](bugs/1103-snapshot-in-another-slot.md) and [1104](bugs/1104-walks-through-a-fork-that-fail.md). Readers could get old data too ([983](bugs/983-old-data-after-an-unnoticed-restore.md)).
[protocol.md](../docs/internals/protocol.md#witnesses) has the rule that was built.

## The options
| Option | Verdict |
|---|---|
| Both followers echo ([patch](two-echoes.patch)) | Built earlier. The first write after a follower pauses took 3.8 s. |
| Two of the followers and the owner echo | Chosen. |
| The owner assigns slots | No round trip. But the leader's log gets holes, and a write that finds no room blocks every barrier. Judged on paper. |
| Wait for witnesses before the commit, beside the disk's write | No round trip. But rival entries are stored, so the repair must stay. Judged on paper. |
| One fixed follower echoes, and the owner helps only to change it | The owner does not know what the old one has echoed, so each change needs an election. Judged on paper. |

## What it costs
A 16 KiB write in the scenarios' virtual time, one at a time, 401 of them under seed 1. No link is shorter there within a machine. It has not been timed on real machines.

| | Median | p99 | The first write after a follower pauses |
|---|---|---|---|
| Level 2, with challenges | 0.71 ms | 1.9 ms | 1.0 ms |
| Witnesses | 0.86 ms | 2.4 ms | 3.2 ms, one sample |
| Waived | 0.60 ms | 2.1 ms | 0.5 ms |
| Gateway beside a voter, level 2 | 0.98 ms | 2.9 ms | 369 ms |
| The same with witnesses | 0.91 ms | 2.9 ms | 351 ms |

Each step of a chunk that makes entries costs three announcements and three echoes. A chunk with a lost voter also needs its owner or a manager for every election and change of members.

## What went wrong on the way
- **The hash chain of level 2 was too weak to reuse.** It does not tell a trim from its cancellation, or two changes of members of one generation apart. 0.3.0 computes it too, so witnesses have their own.
- **A reader's read was stale although two witnesses agreed.** The first walks found that in about 20 of 3,000. The second life had the same entry as the first, which had answered it, and had yet to apply it. An abstract model in which
  a read sees all that is decided had hidden this. A reader now takes its blocks only after the entries that have witnesses are applied.
- **Comparisons saw forks that were none,** in 127 of 6,000 walks, since a leader's summary held entries that had never left it. It now ends at the last that has witnesses.
- **An echo that a voter gave while untrusted was never asked for again,** so a fence beside a dead node waited for ever.
- **An idle owner may have no connection to a candidate,** and a node cannot call a gateway. Voters pass a proposal on, and a manager has the owner check a chunk that asks about it.
- **Announcements needed the spare connections** that entries and acks have, or one lost packet beside a dead node held a log append up.
- **Counting by a change of members that has no witnesses yet is unsafe.** Two lives can each remove another of four voters, and their pairs then do not meet. This was found on paper.

## What remains
The runs in [C8](../docs/guarantees.md#c8-time-never-decides-safety). Also, a witness's answer to a reader's round names only the chain and the round. An answer to the first life that reached the second, from both witnesses, would count.
That takes two connections that carry nothing else in between, and no walk has done it. Only a number drawn after the read arrived would exclude it. That became [bug 2842](bugs/2842-answer-to-an-earlier-life.md).
