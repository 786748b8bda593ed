# 267. A gateway whose manager does not notice its restore vouches with old knowledge

**This bug is open.**

## How it showed
By reading, and then in two scenarios. One machine runs B and the gateway. After a snapshot of it, a write is committed on A and B, and C misses it. A is lost, and the machine is
resumed with its memory and its clock. C notices, so B is untrusted. But the gateway vouches for B and C, and reads the old data. Its session with the manager has survived, in one of two ways:

- The active manager was restored with it. The snapshot can then be of any age.
- No query has used the snapshot's token, and it is under 5 s old. This is what [bug 150](150-restored-gateway-vouches.md) left.

Nothing is left that knows of the write. Still this is more than C8 excepts: a peer did notice, and without the vouch the chunk would have waited for A.

## Cause
A chunk stays armed for as long as the session lasts, so the manager is the gateway's only witness.

## Why no rule was built
C sees its connections to that machine break, and B return untrusted. It sees the same when it has been cut off for a while and A has died, and then the vouch is right and C7 wants it.
These were judged on paper.

| Option | Verdict |
|---|---|
| A vouch needs an unbroken connection to a voter | It ends vouching after a power cut of the nodes, or a partition. Clients' connections would need pings and leases, and the 5 s would remain. |
| No vouch for a replica on the host of both the gateway and the manager | It closes the first way only, and only for one machine. Three machines that run everything would often lose vouching. |
| Nodes' reports carry tokens too, and a manager that is shown one that it never gave ends all sessions | It closes the first way, if a confirmation also waits for a fresh report of each voter. It costs no availability, but is a second session protocol. |
| A hypervisor's counter | As in [bug 265](265-one-peer-hides-a-restore.md). |

## What to do
Boot a restored machine.

## Test
The two `known_issue_a_gateway_that_is_restored_...` in `node/tests/scenarios/unnoticed_restores.rs`. They run the shipping nodes and client beside a stand-in for the manager, which keeps
the token as the real one does. A third test shows that the chunk waits if that token has moved on.
