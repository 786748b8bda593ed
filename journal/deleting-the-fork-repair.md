# A fork is kept and named, and not repaired

## The problem
0.3.0 [joined the branches of a fork](ending-a-fork.md). That took 350 lines and had four open bugs. Witnesses now prevent a fork from one resumed machine.
Where one remains, the owner may have been resumed too, and to join the branches would mix two lives of one database. So the repair had to go, and no fork may end by dropping answered writes in silence.

## The options
| Option | Outcome |
|---|---|
| Delete the repair, and add nothing | The documented way out, to stop the odd node and attach again, relied on the repair to take that node back. It would stay forked for good. |
| A leader tells a forked follower to stand aside | A resumed leader may be the odd one, and would set both followers aside. |
| The odd replica stands aside, and the others go on at once | A new owner would read without an answered write that is in reach. At level 2, 0.3.0 never did that. |
| **It stands aside, and fences and elections wait for the operator's word** | Chosen. The mark, the status line and the command are those of a mistaken trust. |

The same state serves a replica that finds an applied entry dropped by an ordinary election. Until now only a new period was checked.
A replica at level 3 therefore takes no resync before it has the leader's term history, or it would name the wrong terms for those blocks, and later raise a false alarm.

## What it costs, and what is left
In 8,000 walks that make a fork without witnesses, 2,230 now end with a replica set aside, where nearly all were repaired. None gave a wrong answer or stalled without a report. In 4,000 walks with witnesses and an unnoticed resume, none was set aside.

- A replica stands aside even if the others have all its commands, in other slots. To tell that safely was most of the repair.
- It does not vote, so a resumed leader that is untrusted may also need the operator's trust.
- If all three logs differ, all three may stand aside, and only a salvage helps. With one voter gone for good, the same holds for the other two.
- A forked follower that returns after the leader has released its entries cannot be compared. If its slots have the same terms, a resync replaces its branch unseen, as it did before. That became [bug 2841](bugs/2841-resync-erases-a-branch.md).
- A candidate still joins branches that share no slot and do not conflict. That drops nothing.
