# 982. With one node down, a paused gateway or a new manager can leave a chunk waiting

**This bug is open.**

## How it showed
It is what [bug 869](869-short-outage-ends-vouching.md) left, and bugs [285](285-slow-clock-taken-for-a-restore.md) and [390](390-first-cookie-with-an-old-time.md). One node is down, and a second is untrusted. Before the chunk has served again, one of these ends the owner's session:

- The gateway is paused for 2 s or more, within a gap of 5 s between two answers of the manager.
- Its clock or the manager's loses 1 s, as when a machine is frozen with its clock or the clock changes pace.
- The manager restarts, or another becomes active.

The chunk waits for the absent node or for `node trust`.

## Cause
Each looks like a restore. A gateway that is resumed from its memory, with its clock set right, sends what a paused one does. If B was restored with it and A is dead, a vouch for B and C loses a write ([bug 150](150-restored-gateway-vouches.md)).
A new manager cannot tell that its metadata is not old, so it may confirm an owner that has been fenced.

## Fix
None. Serving would trade this stall for a wrong answer after a restore. Telling them apart needs a sign from outside the image, such as a hypervisor's generation id.

## Tests
`known_issue_a_gateway_that_was_paused_with_a_second_node_does_not_vouch` in `node/tests/scenarios/vouches.rs`.
