# 81. A fault between a gateway and a leader that passes the path check never moves the lead

**This bug is open.** It breaks C7.

## How it showed
The link from a gateway to a leader carries 64 KiB on a new connection, and loses longer messages. A write of 1 MiB waits for as long as that lasts.
A wrong MTU on Ethernet does not do this, since it fails the check. A faulty firewall could.

## Cause
The gateway asks for another leader only if the path fails an echo of 32 KiB. Otherwise it only replaces its connections. The leader never sees the
write, so it has no reason to resign.

## Fix
There is none. The gateway cannot tell this from a fault on its own side, where asking for other leaders would only move them round, and it has no check
that would show when the fault is over. Drain or stop the node.

## Test
`known_issue_a_leader_that_only_the_gateways_longest_messages_miss_is_not_replaced` in `node/tests/scenarios/partial_faults.rs` is expected to fail.
