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
