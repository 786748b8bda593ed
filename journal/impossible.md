# Limits that no fix can close

[An independent review](review-of-proofs.md) found that several of the proofs held only in part. They now have its conditions, and three that did not hold are gone. These changes have not been reviewed.

Each proof gives two runs. In the *bad* run, serving gives a wrong answer. In its *twin*, the cluster must serve. All that can still be reached has the same
state in both, and gets the same messages at the same times by its own clock, so it does the same in both. Each section ends with what its proof does not cover.


A, B and C are a chunk's replicas, and *w* is a write. The twins rest on what parvol is for:

- **R1.** A volume serves through the failure of one machine, also if that held both a replica and the owner. A process that is merely late has not failed.
- **R2.** No write waits for the slower follower.
- **R3.** Replicas converge after a write that was not acknowledged.

Sections 1 to 3 assume that nothing outside an image of memory signals that it has been resumed. A hypervisor's generation counter would, where there is one. parvol reads none.

## 1. A resume that looks like a pause
Rows 2, 4 and 7 of [the limits](limits-of-0.2.md).

| | Bad run | Twin |
|---|---|---|
| At first | An image of A is taken. | A is paused. |
| Then | A and B acknowledge *w*, as R2 demands. No packet passes between A and any other node, or a manager. | The owner writes nothing. |
| Then | The machine of B and the owner dies. | The same. |
| At last | A is resumed from the image. | A goes on, and its clock reads the same. |

A new owner or a reader then reads. R1 demands an answer in the twin, and that answer lacks *w*. Waiting longer for B changes nothing, since a dead B never answers. So B and the owner need only be silent for as long as the cluster waits.

The owner need not die if it is in the image too: in the twin it is paused with A. If all three replicas are in the image as well, nothing need die.

*Not covered:* B or an owner that knows of *w* would answer, and is not asked. That is [bug 983](bugs/983-old-data-after-an-unnoticed-restore.md). An owner that left cleanly, a holder that was replaced and a resume that is signalled are bug [1470](bugs/1470-resumes-beyond-the-proof.md).

## 2. A resumed owner's write, while the holder is slow
Row 5. The runs are those of section 1, with the owner in an image of its own that is resumed with A's. B lives, and its packets are slow. The owner writes.

R2 demands that A and C acknowledge that write in the twin before B is heard. So they do in the bad run, where it takes the slot of *w*, and the log [forks](../docs/internals/protocol.md#forks).
A gateway that shares a machine with a voter gives up R2 to avoid this.

*Not covered:* reads, of which R2 says nothing. That is bug 983 too.

## 3. A vouch by a resumed gateway
Row 6. The runs are those of section 1, with the owner in the image, and perhaps the manager. After B has died, C restarts, and is untrusted.

In the twin, A and C are a majority that holds every acknowledged write, and the owner and the manager run. C9 promises that the owner vouches. It then does so in the bad run too, without *w*.
Never vouching would not save *w*: without C's restart the same run loses it by section 1.

*Not covered:* C had answered that machine since the image, and forgot it by restarting. C could have stored what it had seen. That is bug 983's last case.

## 4. A copy of a disk, and old metadata
Row 9. The copy has the original's address, and no manager has heard the original since the copy was made.

| | Bad run | Twin |
|---|---|---|
| At first | B's disk and the metadata are copied. A and B are cut off from all else. | The machine of C and the owner dies, and the manager stops. |
| Then | The owner vouches for C and the copy of B, which acknowledge *w*. All three then die. | Nothing. |
| At last | A manager starts on the copy of the metadata, and reaches A and B. | The manager starts again. |

A and B have run without a break, and the metadata is the same. R1 demands that a new owner is served, and it misses *w*.

Any other node that has heard from the manager since the vouch must be out of reach, or it shows that the metadata is old. So must the owner ([1124](bugs/1124-metadata-forgot-a-vouch.md)).

*Not covered:* a copy at a new address, for which no owner vouches ([1464](bugs/1464-vouch-at-a-new-address.md)), and one that a peer or a manager [knows to be old](positions-of-disks.md), for which none does either.

## 5. Trust in a disk that has forgotten
Row 11. The machine of A and the owner is dead, B and C have restarted, and the operator trusts them. C was down when *w* was sent.
The cluster has already waited for as long as it may: if the operator's word did not end the wait, one dead machine and a power cut would end a volume, against R1.

| Row | Bad run | Twin |
|---|---|---|
| 11 | A and B acknowledge *w*. B's disk is restored to before that. Nothing in reach has heard from B since that backup. | B lost power at the moment of that backup, and *w* was never sent. |

A follower that returns with *w* stored, and was never told that it was committed, drops it ([706](bugs/706-lost-writes-erased-in-silence.md)). In its twin the leader died before its own sync,
the trust was right, and R3 demands that it drops *w*.

*Not covered:*
- Nearly always, something has heard from B since. The trust is then [refused](positions-of-disks.md). So the bad run needs a backup from the last seconds before the failure, or peers and metadata that are as old or out of reach.
- These are proofs that *w* is lost, and not that nobody can learn of it later. A replica that returns with *w* applied keeps it, and is named ([1126](bugs/1126-mistaken-trust-goes-unreported.md)).

## 6. A duplicate of a node
Row 20. In the bad run a copy of B's disk starts while nothing reaches B. In the twin B has crashed at the moment of the copy, and its disk starts again. Refusing it for ever would turn each crash into a lost disk.

That alone gives no wrong answer, since the copy is untrusted like any disk that starts. It votes only on the word of all the other voters, of the owner (section 4) or of the operator (section 5).
So the bad run needs copies of all three. At new addresses the second waits ([703](bugs/703-copied-disks-give-two-owners.md), [1120](bugs/1120-recovery-admits-copies.md)).
At the originals' own addresses, with the owner out of reach and no later report at any manager, the twin is a power cut on all three machines, after which C1 demands service.

The same holds for a reader that was attached before the copies were made, and whose manager does not answer. In the twin every manager is down, and C12 demands that it reads on. A slow manager is a dead one for as long as the reader waits.

*Not covered:* a later position at a peer or a manager that the copies reach, or at a manager that answers a gateway. Each of those stops them ([1466](bugs/1466-older-copies-that-pass.md)).

## 7. Two destroyed disks
Row 18. In the bad run A and B acknowledge *w* before it reaches C, as R2 demands, and both disks are destroyed. In the twin *w* had other bytes, or was never sent.
C's disk is the same in all of these, so nothing can compute *w* from it. The chunk gives no wrong answer: it never serves again, and a salvage makes a new volume that is known to be in doubt.

## 8. An owner that is silent
The runs are those of section 1 or 5. In the bad run the owner lives and knows of *w*, but from before B's loss nothing that it sends reaches A, C or a manager, directly or through another node.
It may be paused or cut off. In the twin it died with B, and *w* was never sent.

R1 demands that a takeover ends in the twin, after some wait. parvol's is 2 s from the last word of the owner, or 0.8 s from the start of a manager whose metadata names none. A reader does not wait for an owner that the metadata does not name.
A longer wait only moves the bound. An owner that was killed with no mount around it is the same run, with nothing left to wait for.

*Not covered:* an owner that reaches any node which reaches a manager. It asks them all within the wait ([2380](bugs/2380-owner-finds-a-relay-too-late.md)).

## 9. A decision that only the metadata had
In the bad run a volume's nodes are out of the manager's reach, the operator deletes it or its owner releases it, and the metadata is then destroyed. In the twin that command was never given, and any owner died.
The nodes are the same in both. The command must succeed in the bad run, or a volume whose nodes are lost could never be deleted, and an owner could not stop in an outage.

The same holds for the watermark of a release, if the nodes that were in reach have been lost or set back since.

*Not covered:* nodes that were in reach learn of a deletion within a second, and three of them store the last handover ([2381](bugs/2381-last-handover-only-in-memory.md)).
