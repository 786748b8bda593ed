# An independent review of the rule for restored disks

The rule has two steps: every start makes a replica untrusted, and an owner may vouch for a pair. It had been checked in a small model before it was built.
This review read the code that ships, and looked hardest at what that model left out.

## A clone beside its original

[Bug 135](bugs/135-clone-beside-its-original.md) was thought to be beyond repair, because no message passes between the two sides. One does: the next owner
gets its epoch from the manager that confirmed the vouch. The question was what that manager should remember. These were judged on paper, but for the last.

| Option | Verdict |
|---|---|
| A takeover refuses a quorum with a trust id that the manager knows to be superseded | It needs no new record, but it is not exact. The manager may never have heard of the original's run, and would later take it for the newer one. |
| The manager stores the vouch's term, and the next owner ignores lower ones | Not enough. A request above the leader's term makes it stand again, so the stale side climbs over the floor. One stray message from the other side does the same. |
| The same, and the floor names the vouch's incarnations | Every request would carry them, and a term that leaks between peers arrives without them. |
| The same floor, and a replica is untrusted when it enters a new era | Chosen. It reuses readmission, `status` and `node trust`, and costs nothing until the first vouch. |

The chosen rule had five holes at first. Each of the first four now has a planted fault and a run in `model/tests/scenarios/clones.rs`, or a plain run there.

- An earlier vouch for the stale pair held in every later term. It now ends with its era.
- The stale pair could replace the third voter, and then open the era with the votes of all. The floor now travels with each target.
- A vouch for a clone that no voter had met could arrive after the original had been readmitted in its era.
- A vouch that is void, as during a move, would have taken the trust of two sound voters. So a vouch lists who was trusted, and they stay so.
  A vouch that is stored and never sent would have made the next takeover need all three voters, however much later. So the nodes are told the floor at once.
- A target could be made between the two queries, and reach the nodes without the floor. The second reply names the target again. The model makes both queries in one step, so this is by reading.

A vouch now costs a second query and one write of metadata for each 127 chunks. A repeated vouch writes nothing.

**What remains.** Let the metadata be restored to before the vouch, and let the next owner reach only the original and the voter that was left out. Then all that is in its reach
is as after the death of one machine with a node and the gateway, which C9 makes us serve.

## A leader that decides twice

[Bug 134](bugs/134-restored-leader-names-two-entries-alike.md) was still open in part. Its page did not use the words that the README's test looks for, so the README did not list it.
After a crash, a former leader's last entries are either false, or the second copy of answered writes, and its disk cannot tell which.

| Option | Verdict |
|---|---|
| Drop them at every start | An answered write would be left on one disk after a plain crash. |
| Admit commands in the owner's order, so that both lives agree | One stalled write would hold up all the others. |
| The next leader compares them with its own before the replica joins | Built, in about 100 lines. It is not exact: the former leader can win the election itself, and entries that the leader has released cannot be compared. Counting those as different stalled two of the model's 93 scenarios, beside log-only leaders. |
| A chain of hashes through the entries, checked in the merge | Holes break the chain. It would also need hashes of each entry's predecessors, a hash in every answer for the vouch, and a second mechanism for term histories. |
| The leader's copy counts only once a durable mark says that it was witnessed | Exact and short, but a write then waits for both followers or for a second sync. |
| The leader writes when a follower says that the entry has arrived | Exact, but payloads pile up in memory behind a follower that reads slowly. |
| The leader writes when any proved peer has echoed a challenge | Chosen. The wait is one small round trip whatever the followers do, one challenge covers all groups, and to a group it is only a slower disk. It covers term histories too. |

We first judged the exact ways too invasive, because we put the wait in the group. In the node it replaced the code of the first fix.
It costs one small message each way for each step that admits anything. The leader's own write starts a round trip later, so it ends about when the followers' acknowledgements arrive.

## The rest of the review

| Looked at | Result |
|---|---|
| A diverged replica that is reset | An earlier `node trust` trusted it again at once ([136](bugs/136-trust-that-never-ends.md)). Its resync is now tested on the shipping node. |
| Moves | A vouch was void during most of one ([137](bugs/137-no-vouch-during-a-move.md)). The first idea for that let one vouch elect two pairs. |
| Health after a pause | The metrics could say that a node may vote before it had noticed the pause ([139](bugs/139-metrics-after-a-pause.md)). |
| A node that is exempt because it is new | A snapshot of that moment came back trusted ([190](bugs/190-restored-to-when-it-was-new.md)). |
| Log-only replicas | Two of them could elect with a vouch, and shut out the only complete one ([191](bugs/191-vouch-for-two-log-only-replicas.md)). A walk found that. |
| Cross-chunk writes | Sound by reading. Each step is a command that follows the answer to the last, so `acked` covers all that a later step relies on. |
| Growth | Sound by reading. A new chunk is vouched for only after its fence and its status. |
| A deposed manager, or a change of manager | Sound by reading. A confirmation follows a proof that the manager holds its lock, and tokens are counted from a random timeline. |
| Randomness after a restore of memory | The kernel's generator can repeat without a generation id. The seed also has two clocks in nanoseconds. |
| State 3 of a node | Sound by reading. Its commands have no fingerprints, and none of their owners outlives the upgrade. |
| Assertions | None was found that a peer or a client can trip. An owner can make its own chunk's replicas untrusted by raising its floor. With a voter down, its successor then waits. |

A second review found two more holes in the fix of bug 135 ([240](bugs/240-repeated-vouch-elects-two-pairs.md), [241](bugs/241-vouched-clone-outlives-a-readmission.md)), which the model had not met.

## What else remains

Each needs a restore with memory that the machine's own clock does not show. [Roll calls](roll-calls.md) have since closed two: one peer that noticed nothing hid a restore
([265](bugs/265-one-peer-hides-a-restore.md)), and nodes that were restored together proved each other ([266](bugs/266-nodes-restored-together.md)). That page lists what is left.

[Cookies](evidence-of-a-restore.md) have since closed two more: "armed" rested on the session alone ([267](bugs/267-restored-gateway-and-manager.md)), and a new node
was trusted if the manager was restored with it ([280](bugs/280-new-node-restored-with-its-manager.md)).
