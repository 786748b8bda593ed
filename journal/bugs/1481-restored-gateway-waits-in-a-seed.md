# 1481. A gateway kept a dead connection for as long as any disk nearby was busy

No loss or wrong answer was seen.

## How it showed
A soak of the simulator: seed 2938789000250, one of about 280 new ones. A gateway is restored with its memory, and 90 requests still wait 10 s later.
Seeds 2518648000295 (of [bug 1525](1525-seeds-that-fail-after-standby-room.md)), 2761925001624 and 3359151000159 ended the same way.

## Cause
One of the gateway's connections to the leader was dead, and nothing reset it. Pings use another connection, and were answered. The leader answered `Busy`
to later writes, since their predecessors were on the dead connection. That first looked like a fault of admission.

A gateway replaces a connection on which nothing has moved for 7 s. But that time began again whenever the node's echo said that it was busy, which it did if its own disk
or any peer's was behind, or a queue to any peer was draining. One rebuild nearby was enough. No restore is needed: a firewall that drops one flow does the same.

## Fix
The gateway pings on the quiet connection itself. A node answers that at once, whatever its disks do, unless it is not reading the connection.
So its echo now says "busy" only while it holds back a connection of that volume. A gateway of 0.2.0 sends no such pings, so below level 2 the echo is as it was.

The new timing made seed 10170 of the readers' storms meet [bug 1581](1581-split-trim-lands-in-part.md), so this fix followed that one.

## Cost
One ping a second on a connection that has an overdue request and is otherwise quiet. A volume whose own flood is being held back at that node still hides its dead connection meanwhile.

## Tests
`a_gateways_dead_connection_is_replaced_beside_a_busy_follower` in `node/tests/scenarios/partial_faults.rs`, and the seed in `sim/tests/seeds.rs`.
