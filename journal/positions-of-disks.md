# Peers store how far each disk had got

## The problem
In 0.3.0 only the active manager compared a starting disk with its past, and only in memory ([1463](bugs/1463-older-disk-not-compared.md)). [Bug 1466](bugs/1466-older-copies-that-pass.md) listed four ways round that.
In each, something in reach had heard the disk to be newer, and a plain trust, a vouch or the votes of all three still covered it.

No mark can make trust automatic. A and B acknowledge a write, A never returns, and B comes back from a copy made just before it. Unless a third disk had stored something before the answer,
that equals a run without the write ([the proof](impossible.md#5-trust-in-a-disk-that-has-forgotten)). So the operator's word stays, and the marks can only refuse it.

## The rule
A node tells each peer, with each ping, a *position*: a generation, its trust id and a durable position of its journal. The peer stores it, and shows it back with each pong. The manager does the same with reports and node specs.
The disk keeps where each of its last eight runs ended. One that lacks a position is an *older copy* until all its replicas vote again. `Lineage::lacks` is the one comparison, and `PositionKeeper::is_older_copy` its one result.

## Options

| Question | Tried or considered | Chosen, and why |
|---|---|---|
| What is counted | The entries and votes that are synced. An append is synced in a batch before the journal has it, and recovery renumbers those, so a torn write could put a sound disk behind its own count. | The journal's durable position. It lags by the journal's 20 ms, and no crash goes back behind it. |
| What moves it | Every record. Storing a peer's position is a record, so an idle cluster would write for ever. | Only an entry or a vote of a *trusted* replica. So a duplicate that never votes cannot make its original older either. |
| A copy that passes the original's position | A bare number, as in 0.3.0. 40 starts without a peer take a copy past it. | The number goes with the run, as an index goes with a term. A run is listed only once it has a position, so a crash loop pushes nothing out of the list. |
| A peer that returns weeks later with a position from before a restore | Remembering the runs that were dealt with. That misses a run which only this peer saw. | A generation, which rises when the disk is found to be older or is trusted. Lower ones are ignored. |
| When a node may go on | At its first pong, as before. A vouch or a word could then come before the evidence. | After every peer has answered or failed, or 350 ms; and at a start after a manager has answered, or 1 s (C12). Later evidence reopens the replicas. |
| Two older copies | A flag in votes and acks, which changes five messages of the protocol. | A flag with the pong. The replica then takes no message of its group but a roll call, which to the protocol is a partition. So the model needed no change. |
| How often the manager stores | Each second. Every decision makes every node write, and 4,800 disks would be 38 transactions a second. | At once when a node falls silent, and otherwise one transaction in 10 s. Peers store within a second. |

## Wrong guesses
- The end of a run was first noted only in memory, until the next position. Each start then saved the run as still open, and the test with 40 starts passed a copy for current.
- A node first reported that it had caught up before that was durable. A power cut within 20 ms made it an older copy again.
- A peer counts as reachable until it has failed, so the wait for "every peer in reach" first waited for nobody.
- The save of positions at a stop overwrote the mark of a disk that a manager had refused.
- A superseded copy that was shown a position reopened under a new trust id, and would have superseded the original in turn. It is now shown none.
- On a disk that took 5 s for a write, storing a peer's position held up an election. A disk that takes over 1 s now keeps those in memory.

## Cost
- Nothing waits for a position. It adds one short frame to each ping and pong, and under load one unhurried save of the node's state each second. An idle cluster writes nothing.
- A start takes up to 350 ms longer beside a silent peer, and up to 1 s longer without a manager.
- An older copy beside a dead node now waits for `--accept-loss`, where an owner used to vouch for it.
- While volumes are written, a backup of the metadata is outdated within 10 s. It then needs `manager recover`, as after any other decision.
- The comparison of 0.3.0 stays. Level 2 has no other, and without it the manager missed two disks that were stopped just after their only write since a start. Their last reports probably had no position yet.

## Periods
[Bug 1126](bugs/1126-mistaken-trust-goes-unreported.md) needs two trusts never to start one period.

| Option | Outcome |
|---|---|
| The period's number, modulo 4, is the absent voter's position. | Rejected on paper. The periods differ, but the earlier trust's may be the higher: a trust without A starts period 4. B forgets that, and one without C starts period 2. When C returns it has the latest term history, wins, and drops every write since the second trust. |
| The manager raises the floor before each word, and the replica starts the period after that. | It uses two of an era's 64 periods for each node that is trusted. |
| **The manager stores the period that the word will start, and makes it the floor of the next word.** | No further period is used, and no format or message changes. The nodes' copies of the chunk's record have it before the word, so a recovery finds it. |

If the metadata has forgotten it too, [an id for each trust](bugs/1126-mistaken-trust-goes-unreported.md#fix-for-a-forgotten-period) tells the two apart.
