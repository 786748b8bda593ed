# 284. A restored leader took acks of its first life for its second, and served a fenced owner

## How it showed
In seed 8,293,000,121 at the time, one of about 500 new ones, and then in a scenario. The leader A is snapshotted, commits a takeover, and is resumed at once. The old owner's connections to it are intact,
and its writes take the slots of the fence and those after it. Three things then went wrong, although no node was lost.

- A follower acknowledged the fence's slot, and A answered the write that it had put there. That write was on one disk, and came after a takeover (C1, C6).
- A follower stored the later ones behind its fence, and applied them as commands of the new owner.
- In the model, a follower confirmed the old owner's reads.

## Cause
A restore breaks only the connections that have been used since the snapshot, and two nodes have up to seven each way. An ack names slots, and an entry does not name its owner.
The fix of [134](134-restored-leader-names-two-entries-alike.md) had taken any ack for proof that the leader was not restored.

The first guess was that the follower had to be paused, so that its ack came late. It need not be: it takes the new entry for a repeat of the one that it holds, and answers on its spare connection.

## Fix
An ack has a checksum of the entries that the follower does not know to be committed. A leader whose own differ, or that has not committed as much, has been restored and steps down.
Each side adds up the entries in flight for each ack. That was not timed.

An entry comes with the leader's latest epoch, and a follower refuses it if it has a later fence in an earlier slot. The confirmation of a read names the follower's latest epoch.

| Rejected, on paper | Why |
|---|---|
| Count an ack only after a challenge has been echoed | Any peer that noticed nothing can echo it. |
| Each entry has the hash of the one before it | A hole breaks the chain. |
| A follower holds each entry until a matching number has come on the connection for pings | It would keep a follower from storing anything of a second life. But every write would need a second packet, and wait for the slower one. |

## What remains
A follower could still store entries of both lives if it held no fence that the leader had forgotten. That is [380](380-follower-joins-two-lives.md).

## Test
The last two tests of `sim/tests/rollbacks.rs`, and one in `model/tests/scenarios/roll_calls.rs`. Each has a planted fault.
