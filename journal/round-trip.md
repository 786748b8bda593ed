# The safe mode's extra round trip

## The problem
In the safe mode an entry waits for [two witnesses](witnesses.md) before it goes to any disk. That is one more round trip for each write: 0.86 ms against 0.60 in the scenarios' virtual time.
[performance.md](../docs/performance.md) has the safe mode beside the waived one on real processes.

A way to save it may ship only if no answered write is ever on a losing branch, and branches need not be joined. [round-trip-model.rs](round-trip-model.rs) searches three ways exhaustively.
It has three replicas, an owner, two slots, two terms and one resume that nothing notices. The third was [built later, and removed](pledges.md).

## Two ways that lose a write
| Way | An entry leaves | It is answered |
|---|---|---|
| Beside the disk | at once | when it has two witnesses as well |
| At the answer | at once | when the owner can agree to its chain |

Both let two lives of the leader A store different entries in one slot. The search finds the same three disks in two runs, with a different write answered in each:

| | A's first life | A's second life | Disks of A, B, C | Answered |
|---|---|---|---|---|
| Run 1 | *x* reaches B, and the owner agrees | *y* reaches C, and finds no second witness | *y*, *x*, *y* | *x* |
| Run 2 | *x* reaches B, and finds no second witness | *y* reaches C, and the owner agrees | *y*, *x*, *y* | *y* |

Now the owner dies. All three replicas are up, and hold the same in both runs, since a follower hears of a commit only after the owner. Whichever branch they drop, one run loses an answered write.
Waiting for the operator would make one resume and one dead owner an outage. With today's rule those disks do not exist, in 315,571 states.

## A third way, which is safe in the model
The owner agrees *in its request*: it names the slot and the chain that the command is to follow. The leader then sends the entry at once, and each follower is its own second witness as it stores it.
The leader writes its own copy when the first follower has echoed, which is no later than that follower's write begins to count. So a write takes as long as in the waived mode.

| Run | States | Result |
|---|---|---|
| The leader is resumed | 4,200,440 | safe |
| The same, and a follower restarts | 10,653,324 | safe |
| An election, with the leader or a follower resumed; one write | 2,346,907; 2,136,616 | safe |
| The owner is resumed | 1,855,512 | safe |
| The leader writes its copy at once | 680,106 | a fork |
| An untrusted follower takes such an entry | 919,988 | a fork |

It was not built at first, for what the model leaves out:

- The owner must fix the order of a chunk's commands. Today a log append overtakes pages, on a connection of its own. So it could agree in advance only while nothing else of that chunk is on its way.
- It cannot take its word back. If the leader gives that slot to something else, as when the write finds no room or the members change, the owner is no witness until both followers have agreed. Beside a lost follower that takes an election.
- The chain covers what the leader adds to a command, such as its look-behind, which the owner does not know.

A log that has its chunk to itself meets the first condition nearly always, so this design was [tried next](pledges.md).
