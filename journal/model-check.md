# Checking the protocol

`docs/proof.md` says what is checked. This is how it came to be so, and what it found. All times are
from a busy machine.

## The shipping code, not a specification

The published specification of the sealing mend never commits, makes no holes and applies nothing, and
a second specification of ours could drift in the same way. So the checks drive the real `Group`. The
price is size: its states carry every flag that a specification would leave out.

We first tried every interleaving. Two writes and no election are 3,911 states, and one write and
one election 55,754. Two writes and one election, or one write and two, did not finish in the 25 s
that we gave them on a core, and three terms were plainly out of reach. Bounding the departures from a
plain schedule reaches four terms in a million states, and three terms with *any* pattern of loss in
seven million. Every interleaving is kept where it is affordable: replication, and elections that
start from logs with holes.

Healing from every calm state was much of the cost. Making it a state of its own, without the budgets,
lets runs share it: `terms` went from 7.3 s to 4.7 s on one core.

`vouching-twice` once never finished: a crash multiplies its states by 50, and the first cut by 17. Healing was two thirds of the time, and no function of ours took over 2%.

| Change, with one cut and no crash | States |
|---|---|
| None | 342,803 |
| Wasted cuts, vouches and elections are dropped, and so are images when healing | 335,239 |
| Spent vouches are forgotten, and unawaited changes land before healing | 269,772 |

We had hoped for a factor of ten. The two followers are not symmetric, since their rank decides elections. So the search is also split by the host that is rolled back.
The three parts have 44 million states together, and each takes about 13 minutes of one core.

## What was found

No check has found a wrong answer in the unmodified code. The walks found these stalls, and each has
a scenario in `testing/model/tests/scenarios` or `crates/storage/consensus/tests/interleavings`.

| Found | Mended by |
|---|---|
| An entry released before its own sync left a hole in `stored`. A follower then asked for an empty copy for ever. | A late completion fills its slot. The [review](protocol-review.md) found it too. |
| A candidate stuck on damage stood again and again. | It withdraws. The review found it too. |
| *Two* candidates stuck on one damaged entry took turns, and starved a suspect that had it (1 walk in 30,000). | With damage, a candidate sits out five timeouts. |
| A follower that took a live leader for dead polled it, was answered, gave up on it, and polled it again, with no timer in the loop. | It does not poll the leader that it gives up on. |
| A rolled-back leader had forgotten its best follower, which stayed idle, since the only polls came from a replica that it knew was removed. | Any poll makes a follower check on its leader. |
| A target that came to want both a voter and its successor left four voters for good. | The successor goes back to learning. |

The lies found two ways to make a replica save a state that it would refuse to open: a term, and a
slot, at the counter's limit. Neither limit can now be passed.

The liveness check was itself wrong once. It demanded a leader when the voters' only copy of an entry
was damaged and another voter was suspect. Stalling is right there (C9, C10), so in that case alone
healing now plays the operator, and vouches only for disks that really are current.

## What the checks missed

Our guess was that walks over every feature at once would find whatever reading could. They did not:
8,000 walks passed over the lost write that the review found, which needs a rollback, a promotion and
a late vote in one order. So beside the ten planted faults we removed fifteen other safeguards, one at
a time, to look for blind spots.

| Safeguard removed | Caught by |
|---|---|
| A suspect holds what it may have acknowledged; the seal; saving before an ack or vote; both majorities during a replacement; damage is not absence; not applying during a copy | walks (7 to 3,707 of 6,000) |
| Every voter confirms a clearing | search `rollback` |
| A suspect does not confirm reads | search `rollback`, once it had a read |
| The whole prefix at a change of members | search `members`, once it had a third cut |
| A suspect that wins waits for all to join (the review's lost write); a clearing waits for all to hold the members | search `promotion`, which was added for them |
| Learners wait for the seal; a save before acks are renewed | only the review's scenarios |
| Votes echo the incarnation; a copy rewinds what was applied past a hole | nothing; each now has a scenario |

Walks are good at stalls and at what needs a long log. Searches are good at exact orders, but only
near where they start. Neither replaces reading the argument.
