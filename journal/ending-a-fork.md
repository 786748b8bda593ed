# Ending a fork

## The problem
A leader that is resumed from an image of its memory can fill its slots twice. In 0.2.0 the chunk then waited if each branch had a write of its own ([270](bugs/270-fork-with-commands-on-both-sides.md)),
and otherwise erased up to two replicas ([704](bugs/704-fork-erased-without-a-guard.md)). [protocol.md](../docs/internals/protocol.md#forks) has today's rules.

## Can a fork be prevented for nothing?
Not while the leader chooses the order. If a follower stores an entry on the leader's word alone, each life can reach a different follower. So two of three witnesses must first see the entry, which takes a round trip.
The two followers are the only witnesses that a group has. Making the owner the third would spare the wait for the slower follower, but not the round trip. It proves nothing for an owner that is resumed too, and was not built.
With one fixed witness, a change of witness has the same problem. Echoes beside the disk's write leave rival entries, of which either may have been answered.

## The two that were built
| | Two echoes ([patch](two-echoes.patch), for 2a443331) | Adoption (kept) |
|---|---|---|
| pgbench on a mount, times local | 0.57, 0.60, 0.57 | 0.67, 0.69, 0.68 |
| A log's p99 beside pages, median of three rounds | 5.5, 2.5, 7.2 ms | 1.2, 1.3, 1.6 ms |
| The local disk's, in those runs | 0.8, 1.6, 3.0 ms | 5.9, 1.3, 0.8 ms |
| One write, in virtual time | 0.87 to 0.91 ms | 0.72 to 0.73 ms |
| The first write after a follower pauses | 3.8 s, until its leases end | 1.0 ms |
| Forks that remain | At level 1, in stored logs, and when two nodes are resumed together | All, and they are repaired |

The first three rows ran in turn on one quiet machine with 32 cores. Adoption adds no message to a write, so its virtual times are those of 2a443331.
The patch prevents the fork of bug 270 in the model. It could delete nothing, since forks remain, and it fails the test that a log does not wait for a follower that fails.

## What failed on the way
The model's walks were taught these restores. About a third of them fork.

| Step | Walks that failed |
|---|---|
| Adopted entries go to the end of the log, and the checkpoint just past the other branch | 170 of 4,000. Both logs grew meanwhile, so the loser was no longer behind. |
| They are kept beside the log, every voter must have left the term, and the checkpoint is far ahead | 27 of 4,000, mostly [older bugs](bugs/1102-forks-that-a-resync-hid.md) |
| Those fixed. A leader that only released its log, to spare an election, was removed: its successor sent the log after all | None of 40,000, and later [4 of 10,000](bugs/1104-walks-through-a-fork-that-fail.md) |

The first search then found two more. A change whose slot every voter had once acknowledged was left out of the resync, so it now gets a slot in the gap.
And a replica that had applied entries of two branches while it joined a term put an adopted write over its successor. Such a replica no longer overtakes.

## What it costs
A fork now costs an election, and the chunk waits for one resync of what has changed since the fork.
Fingerprints are not compared if the entries that would show them are released. 0.2.0 waited then, unless the other log ended before the released ones. It matters only for an owner that was resumed too.

## What remains
Bugs [1100](bugs/1100-fork-of-released-entries.md), [1101](bugs/1101-write-and-cancellation-on-two-branches.md) and [1103](bugs/1103-snapshot-in-another-slot.md).
No walk or search has a fork beside a snapshot, a full disk, damage or a lost replica.
On an earlier base, the simulator's seed 225 stalled with one node broken and another full. It was not traced, and passes since unrelated changes.
