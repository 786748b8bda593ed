# Room for copies

## The problem
A clone of 170 MiB was accepted on nodes of 200 MiB. It filled them, and a write to another volume had not ended after 10 s.

## Options
| Option | Verdict |
|---|---|
| Nodes refuse a copy's writes earlier than others. | Exact, but each entry would need a class, and credit between nodes a second limit. Judged on paper. |
| The manager reserves the copy's size. | Production may need that room later, and then the copy must give way all the same. Judged on paper. |
| **The copy reads the nodes' room, and keeps itself below 80%.** | Chosen. Only an admin may make one, so it can be trusted to. Nothing changes on the data path. |

Reports are up to 2 s old, which at full speed is more than a small node holds. So a copy takes a share of what is spare at each reading, less what it has written in the last 2 s.

| The share, if n copies run | Verdict |
|---|---|
| A half | The first choice. Six clones that started together [filled every node](bugs/2400-copies-together-fill-the-nodes.md). |
| 1/(n+1) | A copy does not see those that start after its reading, and 1/2 + 1/3 + 1/4 is over 1. Judged on paper. |
| By age, so that the oldest finishes first | A resumed copy is old and starts late, so two can both take the largest share. Judged on paper. |
| **1/(n(n+1))** | Chosen. The sum is below 1 in any order of starts. With 1 TiB spare, each of 30 copies may still write 560 MiB a second. |

The first check cannot know where the chunks will be placed. It refuses only what fits under no placement, and leaves the rest to the pause.

With this, the other volume in the case above wrote its 8 MiB in 2.8 s, on a busy machine. What the readings cost a copy on roomy nodes was not measured.
