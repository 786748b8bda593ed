# Full rounds

## The problem
A gateway that was restored together with a voter was served old data ([271](bugs/271-owner-restored-with-its-leader.md)). In the first round trip after the restore, the majority sees
just what it sees when the third voter is a little slow. So an exact rule makes requests wait for that voter. The one that was built is used at level 2. From level 3 on, [witnesses](witnesses.md) take its place.

## The options
All but the last were judged on paper.

| Option | Verdict |
|---|---|
| Every request waits for both followers | A lost packet or a pause at either then delays everyone, which a majority exists to prevent. |
| A replica on the gateway's machine does not lead | It costs no wait. But it gives up local reads, and misses a deposed leader elsewhere. |
| A follower holds messages whose sender's clock has fallen behind | It misses a resumed clock that is current. |
| Every voter echoes a challenge | An echo says nothing of the log, and works on a new connection. |
| Every request compares logs | A summary takes time in proportion to the window. It is kept for voters that are late. |
| A command takes its slot at once, and only its answer waits | It saves a round trip. But the restored owner uses a forgotten command's number again, and the repair of forks goes by numbers. |
| Voters on the gateway's machine are not waited for | It saves little, since their word is quick, and the group would have to know each round's machine. |
| A read's round, with all voters, also before a command takes a slot | Chosen, for gateways that share a machine with some voters. A confirmation carries one more number. |

## What it costs
In the scenarios' virtual time, for 16 KiB, one request at a time. No link is shorter there within a machine. It has not been timed on real machines.

| Gateway | Write | Read | First write and read after a follower pauses | The next two |
|---|---|---|---|---|
| On a host of its own | 0.70 ms | 0.51 ms | 1.3 ms | 1.3 ms |
| Beside the leader, or beside a follower | 1.05 ms | 0.63 ms | 382 ms | 1.7 ms |

## What failed on the way
- A hung disk at the holder let the restored gateway vouch ([375](bugs/375-restore-shown-by-a-log.md)).
- A scenario relied on a write beside a cut-off voter being quicker than any ping. It now loses only the entry.
- The simulator's nodes name no machine. For one soak each was given a fixed boot id, and 2 of 150 seeds stalled with evidence of a restore. A fixed id is wrong there, since a new process has a new clock.
  With the ids kept from the cookies, those two and 300 more passed. That change was not kept, so no soak takes a full round.

## What remains
A voter that was lost at the snapshot is still lost after the restore, until it is heard again. If it had returned in between and alone holds a write, the owner is served without it for that long.
Only a new probe for every request would close that, and each would then wait 262 ms beside a dead node.
