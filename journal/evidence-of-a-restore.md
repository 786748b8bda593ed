# Evidence of a restore

[protocol.md](../docs/internals/protocol.md#evidence-of-a-restore) has the rules. This page says why they are so.

## The problem
A node needs no evidence: it stops trusting its replicas whenever it cannot prove that it has run without a break. A gateway cannot do the same. It is needed just when a node has
been cut off, and so must go on through the very faults that look like a restore. Its only witness was its manager, which [may not notice](bugs/267-restored-gateway-and-manager.md).

The first guess was that nothing could be done, since the third voter sees the same after a partition. That is true only of its connections. After a restore it also
*remembers something that the restored machine does not*, and after a partition it never does.

## The options
All but the last were judged on paper.

| Option | Verdict |
|---|---|
| A vouch needs an unbroken connection to a voter | It ends vouching after a power cut of the nodes, or a partition. |
| No vouch once a node on the gateway's machine has lost all its peers | Among three machines, that node loses them whenever one is dead and another restarts. |
| The witness numbers its answers, as the manager does, and the sender shows the last | It needs no randomness. But a restore after one exchange looks like a lost answer, so it takes two: 4 s between idle nodes. |
| The sender counts its messages | The second life sends as many into its dead connections. |
| A cookie in every message | Exact to the byte, and a cost on every write. A restore that no ping shows is under 2 s old, and the clock catches most of those. |
| Only the clock | Any process of the machine can check it, and no message need have passed. But a hypervisor may advance the clock, and a skewed one must not decide. |
| The gateway gives cookies to all its nodes | At the target's size, 1,200 more messages a second for each node, and a connection for each pair. |
| The manager waits for a fresh report of each voter before it confirms | Up to 2 s more for each vouch, and none for a node that misses the manager. |
| Cookies in pings and in replies to reports, checked by nonce and by clock | Chosen. It adds no message, and about 30 bytes to a ping and 40 to a pong. |

## What shaped it
- **The evidence must survive a lost answer.** If each ping replaced the held cookie, the second life's first ping would erase it. So the next cookie is issued only once the last
  has been shown. That also bounds the state: one cookie at the issuer, and three at the holder. Its first gives the clock's pace, and its last but one keeps its age until the issuer has seen it.
- **The second life must not draw the same cookie.** Pings leave on a beat of the clock, which is restored too. Without the nonce, the scenario with one ping reads old data.
- **The clock is needed as well.** The likeliest reason why the third voter lacks a write is that it was cut off. It then has no cookie from after the snapshot, but knows how old its last one is.
  The clock also serves a node that has restarted since the restore.
- **One place decides.** At first the gateway was to keep the findings that it had acted on. But only the manager hears every node, also one that shares the gateway's machine and
  none of its chunks. So the gateway only carries testimony, and what it carries ends no session but its own.
- **A finding ends a session, not the gateway.** The check that follows stops a gateway that has forgotten a change. One that has not goes on, so a false alarm costs one check of each chunk.
- **A peer that refuses an old trust id does not report that machine.** A ping that a dead process left in the network looks the same, and would end vouching just after a restart.

## What it costs
A machine that is frozen with its clock for over 1 s cannot be told from one that was restored. If it runs the gateway or the active manager, and a chunk needs a vouch before it has
answered again, the chunk waits. Before, that took a freeze of 5 s. A clock that merely runs slow [did the same](bugs/285-slow-clock-taken-for-a-restore.md) at first. Every other crash, power cut, pause, cut and reset beside a dead
node is still served within 5 s, also with the gateway, the manager and a node on one machine (`restored_owners.rs`).

## What remains
A restore after which no ping, report or query has been answered, and whose clock has lost under 1 s, gives all that still runs the same messages as a pause. C9 makes us serve after a pause.
A node that has restarted holds no cookie, and a restarted issuer can check only the clock and cookies later than its start.
