# 1984. A newcomer could form a majority with the original of a copied disk

Fixed from level 3 on.

## How it showed
The model's `walk 5000005876`, at 74be4cd0. A copy of voter 0's disk is readmitted while the original runs on, and acknowledges writes with voter 2. A move then adds a voter that has never met the copy.
The original is still trusted, reaches only that newcomer, and elects it without those writes. A scenario showed the same on the node's code.

## Cause
Every voter stores the copy's trust id before it votes, but a later voter was not told which copies are superseded. [Positions](../positions-of-disks.md) do not help, since the newcomer has none of the copy either.

## Fix
A leader promotes a learner only once the learner's node has said that it durably refuses what the leader refuses of the two voters that stay. The leader sends those trust ids with a ping.
Every leader has met the copy, or was told in this way. If the promotion comes first, the readmission waits for the newcomer as for any voter.

| Option | Outcome |
|---|---|
| The learner must have met each voter itself. | A move would wait for a voter that is down, since nodes that share no chunk have never met. |
| Every node passes on all that it refuses. | One node's word could stop any other. |
| **Only a learner takes such a word, from its leader, about a voter of that chunk.** | It costs a move a ping or two. |

If the two have met a pair of copies in opposite orders, each refuses the other's latest. The move then waits until that node restarts or is replaced.

## Tests
`clones.rs` among the model's scenarios and among the node's. Each also runs with the fault `PromoteUninformed`, and must then give a stale read.
