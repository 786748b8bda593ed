# Room for copies

## The problem
A clone of 170 MiB was accepted on nodes of 200 MiB. It filled them, and a write to another volume had not ended after 10 s.

## Options
| Option | Verdict |
|---|---|
| Nodes refuse a copy's writes earlier than others. | Exact, but each entry would need a class, and credit between nodes a second limit. Judged on paper. |
| The manager reserves the copy's size. | Production may need that room later, and then the copy must give way all the same. Judged on paper. |
| **The copy reads the nodes' room, and keeps itself below 80%.** | Chosen. Only an admin may make one, so it can be trusted to. Nothing changes on the data path. |

Reports are up to 2 s old, which at full speed is more than a small node holds. So a copy takes half of what is spare at each reading, less what it has written in the last 2 s.
Three or more copies that start in the same 2 s can therefore pass 80% together, if each can write a third of the spare room in that time.

The first check cannot know where the chunks will be placed. It refuses only what fits under no placement, and leaves the rest to the pause.

With this, the other volume in the case above wrote its 8 MiB in 2.8 s, on a busy machine. What the readings cost a copy on roomy nodes was not measured.
