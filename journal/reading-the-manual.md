# An independent reading of the manual

## The problem
The pages were written beside the code and then shortened, so their writers could not tell which sentences need the code to be understood.

## The method
A model that had seen neither the code nor this journal read the README, the changelog and all 27 pages of 8466be6, as a database operator and storage programmer who is new to the project.
It wrote its marks down first, and only then opened the code to rewrite them. The marks are model-labelled, from one reading. Nobody has read the new wording in the same way.

| Kind of mark | Marks | Example |
|---|---:|---|
| A sentence that it could not follow | 101 | "None can only if no ping, report or query of that machine has been answered since the snapshot" |
| A term or a number before its explanation | 38 | The README never said what a node or a manager is |
| A contradiction, or a claim that no other page supported | 12 | An idle gateway checked a chunk each second on one page, and every 0.4 s on two others |
| A diary | 9 | Figures "of an earlier version" |
| A figure that stands twice | 4 | Twenty snapshots cost "under a tenth" on one page, and 1.11x on another |

Most unclear sentences had been shortened until a pronoun had two meanings or none. Others had been parted from their subject by a later insertion.
The worst passage was the limits of C8, which is now a list. Several words had two meanings: snapshot, clone, floor, host, reserve and vouch.

Four statements were false: the two in the table, that the node does not use layers yet, and that there are 16 promises.
The changelog lacked three recent changes. No operator's page said that sustained writes now go at the rate of a chunk's slowest disk.

## What was left
- Passages that say which commit a figure or a search is from. Only a new run can replace them.
- The sizes of the reserve and the headroom, which are rules and not measurements, and stand where each is needed. The README also repeats its headline figures.
- The densest rules in [the protocol](../docs/internals/protocol.md): vouching during a move, and the last two for clones. They are conditions of safety, which a paraphrase could make wrong.
- The remedy for [bug 270](bugs/270-fork-with-commands-on-both-sides.md) says to stop the node whose replica differs, and no page says how to find it.
- [The core's costs](../docs/internals/proof.md#what-the-core-costs) name no hardware.
