# 271. An owner that is restored with its leader is served until the third replica is heard

**This bug is open.**

## How it showed
By reading, and then in a scenario. One machine runs the gateway and the leader A. After a snapshot of it, a write is committed on A and B while C is cut off. The machine is resumed within 5 s,
with its memory and its clock. The gateway reads the old data from A and C, although B is up and has the write. A host with the gateway and two replicas can do the same from a snapshot of any age.

It lasts until A has replaced its dead connections to B, which takes about 2 s. What the gateway writes meanwhile competes with what it has forgotten, and one of the two is lost.

## Cause
The owner has forgotten what it was promised, and needs neither a fence nor an election. So nothing asks B.

## Why no rule was built
In the first round trip after the restore, A, C and the gateway see exactly what they see when B is a little slower than C. So an exact rule makes *every* read and write wait for both followers.

| Option | Verdict |
|---|---|
| Every request waits for word from both followers, unless one is lost | Exact. But a lost packet or a pause at either follower then delays the request, which a majority exists to prevent. |
| The same, only while the gateway shares a machine with the leader | Exact for one machine, at that price for the usual small cluster. |
| A replica on the gateway's machine does not lead | It costs no wait, since a leader that was not restored knows. It gives up local reads, and fails on one host. |
| A follower holds messages whose sender's clock has fallen behind | It misses a resumed clock that is current, unless every request after a pause costs a round trip more. |

## What to do
Boot a restored machine.

## Test
`known_issue_an_owner_that_is_restored_with_the_leader_...` in `node/tests/scenarios/roll_calls.rs`.
