# 265. One peer that notices nothing hides a node's restore

**This bug is open.**

## How it showed
By reading, and then in two scenarios. A leads, and a snapshot of its memory is taken. It is cut off from C, and commits a write with B. It is resumed at once, and the cut heals.
Nothing else fails.

- If writes waited unread in the snapshot, A gives their slots away again, now with C. B keeps the first ones, and `parvol volume verify` finds a difference.
- A new owner that attaches at once is served by A and C, and reads the old data, although B is up and has the write.

This breaks C1, C2 and C5. C8's exception does not cover it, because B can notice and is not lost.

## Cause
Any one proved connection shows a node that it has run without a break. C's is intact if no ping has passed on it since the snapshot, and its lease has not run out.
That takes 5 s by C's clock: 2 between pings, 2 for an answer and 1 of slack. B resets its connections, but so does a peer that has crashed.
B's first acknowledgement [does show the restore](268-restored-leader-ignores-its-follower.md), but too late if A has filled a slot again.
By reading, a restored follower can likewise elect a leader with C while the holder of the write is out of reach.

## Why no rule was built
Let B and the old owner be slow. All that A, C and a new owner then see is the same as after the death of one machine with B and the gateway, and no restore.
C9 makes them serve in that case, and C8 forbids a timeout to tell the two apart. So no rule on messages closes the second scenario. These were judged on paper.

| Option | Verdict |
|---|---|
| Both followers echo each challenge | Exact, but one dead follower stops all writes (C7). |
| A node is untrusted when any peer resets a connection | One crash would leave all three untrusted (C9). |
| One witness for each term, and an election to change it | No slot gets two entries. But A and C elect without the write, so it is lost all the same, and a follower's failure costs an election. |
| After losing a peer, a node admits nothing and votes for nobody until an owner has answered a challenge | It would close the first scenario only. A chunk with no owner could not be repaired. |
| A counter that the hypervisor raises at each restore, such as a generation id | Exact where there is one. It would close 266 too, and is the one to build. |

## What to do
Boot a restored machine. Or leave it off for 5 s while its peers run.

## Test
The two `known_issue_a_restored_leader_...` in `node/tests/scenarios/unnoticed_restores.rs`.
