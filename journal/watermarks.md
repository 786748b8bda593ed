# An owner hands on what it knows

## The problem
Two replicas and the owner know of an answered write. If one replica is resumed from an image and the other is lost, the owner refuses the old data. Its successor did not ([1470](bugs/1470-resumes-beyond-the-proof.md)).

## Choices
| Question | Chosen | Instead of |
|---|---|---|
| Where it is stored | One record for each volume. Three nodes store the last handover, for a manager that has lost it | Each chunk's record: a release of the largest volume would take 65 transactions, and rewrite a copy on 24,576 replicas |
| What is stored | The exact set, within 128 KiB of bitmaps for each volume | The prefix alone, which misses all that was answered beside a stalled write. Exact sets without a bound could reach 32 MiB, and etcd takes 1.5 |
| How it reaches a leader | With the fence or the read | In assignments: a resumed node has the old one |
| How a move is shown | A voter's serial | The members' generation. A resumed leader that is sent the present target logs that generation at once, by adding a learner |
| What a leader that falls short does | It refuses, and tells the manager how far it has got | Becoming untrusted, which would have reused that advice in `status`. But any reader could then stop a chunk |
| How long a takeover waits for the handover | At most 2 s, and not once the owner has been silent for that long | 0.2 s, which missed an owner that had just lost the manager. Or until the owner is *gone*, which would add 4 s to each takeover after a crash |
| How the operator gets out | `--accept-loss` gives up every epoch so far, in the chunks that do not serve | Deleting the watermark. An owner that is still attached would hand the lost writes on later, and the operator would be asked twice |

The leader's check is in the model as a scripted run with its planted fault. It is in no exhaustive search.

## An owner that reaches no manager
Bugs [1962](bugs/1962-owner-newer-than-the-metadata.md) and [1963](bugs/1963-takeover-from-an-unheard-owner.md), and the gateway that is killed, are one fault: something alive knew of a write, and had no way to tell the manager.
So each got a way to the one record, and the leader's check is unchanged. The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A leader asks the old owner before it admits a fence | A node cannot call a gateway, and the connections of one that was resumed are dead. An idle owner of 200 chunks would dial it again only after 80 s |
| A successor is no stand-in until the old owner is gone | It covers no old disk in the waived mode, and the old owner leaves at the first fence that it hears of |
| Nodes pass objections on to the manager | There is none until the owner has asked that chunk |
| Every owner hands over each second | 4,000 more records or layouts a second, and a dead owner would still take its last second with it |
| **An owner without a manager hands over through the nodes** | It costs nothing while a manager answers, and one small message for each of three nodes at a stop |

A relayed handover is stored only if it is the last, or shows a newer owner. After an outage of the managers every volume has one, and 4,000 transactions would meet the new manager.

## A gateway that is killed
A mount's gateways already share a record of each chunk's last command and of the unanswered ones. It lacked only whether the last was answered, which is now one store of 8 bytes.
The next gateway hands that over before it asks for its epoch, and so does a mount that releases the volume itself. `parvol attach` has no process that outlives it.

At first a next gateway that found no manager was called silent, which a review refused: it can reach the nodes, if it knows where they are. So each gateway also leaves its layout and grant to the next.
That one stops once two nodes have the handover. Otherwise the nodes would go on hearing a mount that can serve nothing, and no standby could take over.

## When an owner is gone
A node's report already named the owners that it hears, and `--resume` used that. The detach did not ([1960](bugs/1960-detach-fences-an-owner-that-reaches-the-nodes.md)). Two things were missing from a verdict that could be shared:

- A node that runs and does not report may be the one that hears the owner. That is now a state of its own, in which a detach waits.
- A manager that was paused finds every owner silent. The detach covered that by watching for 4 s each time. The manager now notes since when it has heard nodes without a break, so an owner that is long gone needs no watch.

A replica asks for the verdict and is not sent it, since an image would hold an old one.

A detach still waits 7 s for a mount's lease. The mount may return between the verdict and the fence, and renew the lease at a leader that then dies before it reports. So no silence proves that the lease has run out.
