# A host resumes its own attachment

## The problem
A gateway that dies cannot release its volume. After a power cut, every database waited for someone to type `--force`. That option cannot go in a unit: a host
that reboots would take the volume from its successor.

So a host must know that the last owner was its own, and that it is dead. Either guess can be wrong without harm to the data, since a resume fences the owner
like any takeover. What a wrong guess costs is a running database.

## Whose attachment it was
None of the others was built.

| Option | Verdict |
|---|---|
| Compare the host name in the owner's description | Many machines are called `localhost` or `db` |
| Keep the last epoch in a file on the host | Needs no new metadata. But every `attach`, of any user, needs a writable place that survives a power cut, and a host that boots from an image has none. A crash between the manager's answer and the sync needs a second record |
| **Store the host's identity with the owner** | Chosen. It is written in the transaction that grants the epoch, and is in the nodes' copies of the metadata too |

The identity is a digest of the machine id, the host name and the firmware's UUID. Each added part can only turn a resume into a refusal, which is the safe side. Hypervisors
usually give a cloned machine a new UUID, so most clones count as other hosts.

## Whether it is dead
The first idea was that another boot id, or a process id that has gone, proves death, and that a resume could then be immediate. It proves nothing: a clone of the disk has
another boot id while the original runs, and a clone of the memory has the same one. The host's own view can only prove *life*, which it does for a paused process.

Death is taken from the manager, with four conditions:

| Condition | Without it |
|---|---|
| The manager has not heard the owner for 4 s | A running clone is fenced |
| No node has had one of the owner's health checks, which it sends every 0.4 s | A clone that reaches no manager is fenced, although it serves its database (C12). The first version lacked this |
| The resumer has seen the same epoch for 4 s | Of two clones that boot together, the second fences the first before its first report |
| A manager that has never heard the owner has been active for 10 s, or [calls it gone](watermarks.md#when-an-owner-is-gone) | Every owner is silent to a new manager, and one call to a dead manager can take a gateway 4 s |

The request then names the epoch that was watched, so a takeover in between wins.

`volume detach` wants 4 s in which every look says "silent". After a kill that would be 8 s in all, so the manager now gives the length of the silence, and the two waits overlap.

## What it cannot tell
A clone with all three parts equal, which is paused or cut off from the whole cluster, looks dead.
A volume that another host used and *released* has no owner, and is attached as a new one would be: a unit's first start needs that.
