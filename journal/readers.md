# A reader beside the owner

C22 asks that a read-only attachment gets no stale read and no part of a write, and never holds up the writer. Within a chunk that is the owner's read without the check of its epoch.
The work was at borders, where the owner relies on its own overlap tracker, which a reader cannot see.

## Reads at a border

A write across a border takes effect at its `Decide` in the upper chunk, and reaches the lower chunk's blocks at its `Resolve`.

| Option | Why not |
|---|---|
| Read the halves one after the other, and wait for any intent | Torn in both orders: a whole write can pass between the two. And a dead owner's intent would stall the reader until the next takeover, although reading a dead owner's volume is a main use |
| Send reads through the owner's gateway | There may be none, and its host would carry the readers' traffic |
| Have the chunks hold writes during a read | A paused reader would stop the writer |
| Read twice, until nothing has changed | Any write in the range starves it |
| **Compare only the writes across that border, and repeat** | |

Each answer names the last such write that it shows. Those writes go one at a time, so equal names mean that the halves fit. A lower chunk never waits for its intent: it says that it has passed one,
or lays it over the blocks if the reader has told it of the commit.

The name on the lower side is only in its leader's memory. Storing it would have changed the chunk state's format, and volumes of 0.1.0 would still lack it. So there had to be a rule that needs no name:
the upper chunk's decision is the same before and after the lower chunk answers. That alone would starve a long read under constant writes, since its window includes the transfer. So the two kinds of attempt take turns.

A read across a border is therefore not one instant: it can show a later write in one chunk and miss an earlier, concurrent one in the other. C2 and C4 allow that, and the checkers judge each half as a read of its own.
The first random faults showed that the same is true of the owner's reads. Each chunk orders its own half, which the owner cannot observe and a reader can.

The model (`model/src/readers.rs`) runs the shipping rule against six writes: 61,248 states. It also shows that a read ends within four attempts once the owner stands still, at any step.

## Holding up the writer

- An owner's reads count in the leader's record of recent accesses, which makes it refuse overlapping commands as outdated. A reader's do not.
- A replica has one queue of reads, and a node one budget of memory. Readers are refused at a quarter of the first and three eighths of the second, before they can be parked.
- An owner's floor makes a leader stand in a new term, and an owner can ask a follower to lead. A reader can do neither.

They still share the disk and the network with the writer.

## What a reader does not know

An owner sends the set of its acknowledged commands with each request, which catches a restore that no peer noticed. A reader has only the floors that a manager has told it and the highest term that it has heard.
That was not enough: in the simulator's seed 10047, a restored replica and one that had missed the write served a reader old data. So a reader's read now waits for every voter that is not lost,
as that of [an owner on a voter's machine](bugs/271-owner-restored-with-its-leader.md) does. It does so beside the round and not in it, or the owner's reads would wait too.
Asking a manager for the floor with each read would close the gap for cloned disks, and would put the control plane on the data path (C12). The limits are in the guarantees.
