## Fix
A learner waits for the voters that its target keeps, and its readmission ends with that target. A leader promotes it only once it holds the present target, and a majority knows of no later copy of its disk.

| Option | Outcome |
|---|---|
| The learner waits for the voters that its target keeps | The first fix, which stays. It misses a later target. |
| The leader tells the voters that stay of the old copies, and waits for their answers | Built, and taken out. A move then never ends if one of those is lost, since the manager repairs a chunk only after its move. Four fixed seeds of the simulator showed that. |
| **The readmission ends with its target** | The learner is untrusted again, and waits for the voters that now stay. |
| **A majority must know of no later copy, and say so after the leader's election** | Needed too. The voter that was to leave may lead next, and promote the *original* while the readmitted copy runs on. A majority has stored that copy ([2140](2140-readmitted-on-an-early-round.md)). |
| The learner gets a new identity when the target changes | It repeats the copy just when a second disk has failed. Judged on paper. |

## Cost
A promotion takes a ping more.

## Tests
Two in the model's `clones.rs` and one in the node's, each of which gives a stale read with the fault `PromoteUnknownCopy`.
