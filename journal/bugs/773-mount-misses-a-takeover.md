# 773. A mount missed a takeover when its gateway could not see it

## How it showed
An independent test of the mount found it. 20 s after the new owner had committed, the old database still answered, if its gateway was paused, if a new gateway waited for a manager, or if its credential was revoked.

## Cause
Only a running, attached gateway looked for a later owner.

## Fix
The mount's own process has a `TakeoverWatch`. It follows the managers, and asks the nodes whenever no gateway has said for 0.8 s that it does.
A gateway reports its epoch before it uses it, so a later one at a node is another owner's. That report may still be on its way, so a gateway that is attaching is first killed, and its reports are read to their end.

A revoked credential must open nothing (C14), so nobody can tell its holder of a takeover. The mount therefore treats the revocation as a loss, unless its directory holds a new credential. It believes only an alert that follows a complete handshake.

## What was rejected
Replacing a silent gateway would throw away its knowledge of the chunks, and needs a manager. Letting only the successor ask the nodes covers neither a pause nor a gateway that cannot start.

## Test
`a_mount_notices_a_takeover_while_its_gateway_is_paused_or_waits` and `a_revocation_stops_the_writers_unless_there_is_a_new_credential` in `parvol/tests/mount/takeover.rs`. Both failed before the fix.

## Cost
Each mount has one more connection to the manager, and two more threads. Revoking before renewing now stops a database, where it stalled it. A mount whose credential has expired still counts as cut off.
