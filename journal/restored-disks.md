# Restored disks and machines

A replica may vote only if it has forgotten nothing that it acknowledged (C9). This page is about how a node knows that.
[protocol.md](../docs/internals/protocol.md#vouching) has the rules as they are, and [old-copies-of-a-disk.md](old-copies-of-a-disk.md) the design that they replaced.

## The problem
In 0.1.0 a node proved its disk current with a record in the machine's memory, or after a clean shutdown with a mark in the metadata. Four tests read stale data all the same:
a disk returned to an earlier machine ([44](bugs/44-old-copy-with-no-witness-of-the-later-one.md)), with the metadata ([45](bugs/45-restored-mark.md)),
with its memory ([47](bugs/47-machine-restored-with-its-memory.md)), or after its successor ([65](bugs/65-old-disk-after-its-successor-was-trusted.md)).
They have one cause: the proof could be restored together with the disk.

Their pages called them beyond repair. That was the first wrong guess. It held only while C9 promised that a crashed process votes at once, and that promise could be given up.

## The options
A small model compared them before anything was built. It has three voters and a newcomer, two gateways, a manager, three slots with holes, late answers, and one snapshot
that is restored once or twice. Its elections are atomic, it assumes that peers notice a restore of memory, and it checks safety only.

| Rule | Result | States |
|---|---|---|
| That of 0.1.0, if only a disk is restored | safe | 7,958,633 |
| The same, with the faults of 44, 45, 47 and 65 | a stale read in each | 171,770; 72,135; 20,884; 103,737 |
| The same, and the gateway checks each answer against what it was promised | a fenced owner is served | 41,425 |
| The gateway's word alone decides who is current | replicas diverge; a fenced owner is served | 80,364; 217,693 |
| Step 1: only a process that has run without a break counts | safe | 24,470,894 in 4 runs |
| Step 1, and step 2: the owner may vouch for two replicas | safe | 79,658,420 in 11 runs |

The gateway's word fails because it does not see a write whose answer was lost, an election, a fence or a move. Nor can one number stand for what it was promised:
with holes, both the highest slot and the prefix lose a write.

Two more were rejected on paper. A hypervisor's generation counter would be exact, but Linux gives programs no dependable way to read it. Acknowledging on all three disks
would make every write wait for the slowest replica, and stop at any failure.

Step 1 alone is safe, but a chunk then waits whenever one node is dead and another restarts. With only its first rule patched in, 40 of the 180 node scenarios failed,
and 22 of those passed again with a stand-in for step 2. So both steps were built.

## The rules, and what each is for
Each was switched off in turn in the node's scenarios (`restored_machines.rs`, `old_copies.rs`, `replaced_disk.rs`, `restarts.rs`).

| Rule | Without it |
|---|---|
| 1. Every start draws a new trust id, so every replica starts untrusted. | A stale read, in the cases of bugs 44, 47 and 65. |
| 2. A connection carries no group message until a ping on an older, proved one has been answered. | A stale read: a resumed node votes on new connections during the seconds in which it waits for a silent peer. |
| 3. A node with no proved connection left reopens its replicas as at a start. | A resumed node stays trusted, and with rule 2 it never rejoins. |
| It draws its identities then, from the operating system. | A snapshot that is resumed twice has one trust id in both lives. |
| 4. A node closes the connections of a peer that has stopped pinging. | A stale read: a peer that was cut off still has the snapshot's connections, and they prove it. |
| A node that was held up for 2 s hangs up on all. | A stale read, beside a peer that was frozen with its clock. |
| The owner vouches. | Two faults stall an attached chunk, and so does [bug 125](bugs/125-suspect-beside-a-full-follower.md). |

TCP's sequence numbers are the counter that cannot be restored. On a real kernel, a socket that was set back with `TCP_REPAIR` gave no answer in 2 s if one ping had passed
since the snapshot, and answered if none had. Proofs are per pair of nodes, so idle groups cost nothing. [proof.md](../docs/internals/proof.md) lists the conditions of a vouch, and the run that fails without each.

## What it costs
With one node dead, this is the time from a second node's return until three chunks have each been written and read. It is virtual time, over 72 runs for each fault:
every pair of nodes, absences from 0 to 20 s, and an owner that is idle or waiting. One second of it is the stall that the owner awaits before it vouches.

| The second node returns from | Mean | Worst |
|---|---|---|
| a crash | 1.1 s | 2.4 s |
| a power cut | 1.1 s | 2.4 s |
| a pause | 0.3 s | 1.5 s |
| a partition | 0.3 s | 1.5 s |

One failure needs neither a manager nor an operator, and a takeover works when a node and the gateway fail together. These cases served in 0.1.0, and now wait for the third node or for `parvol node trust`:

- One node is dead and another has restarted, or was paused or cut off for seconds, and the volume is detached or its gateway has died too.
- The same with no manager, or if the owner's session with the manager broke during the stall.
- The whole cluster was shut down cleanly, and one machine does not boot.

The first write on a new connection also waits for a round of pings.

## Where the build departs from the first design
| First design | Built | Why |
|---|---|---|
| Hanging up on a peer also closes the connections that it dialled. | Those have a lease of 5 s, which only that peer's pings renew. | It bounds how long a snapshot's connections work, whatever this node's own pings do. |
| Only peers' connections are proved. | A gateway's are too, before it may change anything. | A restored leader must make no entry. |
| Step 1 leaves the consensus code alone. | A node writes its entries and term histories only once a peer has echoed a challenge. | A restored leader gave two entries one name ([134](bugs/134-restored-leader-names-two-entries-alike.md)). The small model could not show it. |
| A peer on the same host proves nothing, unless shared hosts are allowed. | It counts until the node has had peers on two other hosts. | Until then it may be all that one failure leaves. |
| An isolated node reopens as at a start. | Its store stays open. | Opening it blocks the loop for so long that the peer might hang up again. |
| The owner asks the manager on a connection that was open before. | Each reply carries a token that the next query must show. | It works through any proxy or pool of connections. |
| A refusal names the replica's incarnation. | It only says "untrusted", and the owner then asks. | No other stall costs a message. |
| Both replicas must be in the chunk's target. | The target's generation is checked too, and a learner may show that it was never promoted. | The first is needed with restored metadata, and the second to vouch during a move. |
| Every voter stores a disk's new trust id before that disk votes again. | A vouched replica does not wait for that. | The dead voter never does. |
| A restored gateway stops if a chunk has a number that it has not issued. | Commands have fingerprints. | It missed one new write for one forgotten ([140](bugs/140-restored-gateway.md)). |

The design did not model two copies of a node that run at once, and that turned out to be a wrong answer of its own ([135](bugs/135-clone-beside-its-original.md)).
The manager now stores each vouch's term ([restore-review.md](restore-review.md)).

## What failed on the way
When both steps were first put together, 34 node scenarios failed. The guess was that nearly all merely expected the old availability. Twelve of them found faults of the product instead,
and mending the tests found more (bugs [141](bugs/141-parked-request-starts-an-election.md) to [149](bugs/149-throttle-ends-before-a-promotion.md)). None gave a wrong answer.
Most came from code that took an untrusted replica for a rare thing that can only wait, or a new term for the end of a resync.

In a cluster of three, the last node loses both peers when two fail, and so becomes untrusted although nothing happened to it. In a larger cluster it keeps other peers.
Scenarios that need a trusted survivor therefore add a fourth node without replicas.

## What remains
A peer cannot notice a restore with memory that takes under about 5 s with no ping in between, nor one during which it was frozen with its clock, if the restored clock is set back too.
An owner that lives on is then refused by any leader that lacks one of its answered writes. If the owner and the other holder of a write are lost as well, the next owner may not see that write.
No protocol that acknowledges on two disks avoids this: what is left looks exactly like one failure, which must be outlasted. [roll-calls.md](roll-calls.md) makes sure that the other holder is asked, and lists what else remains.
