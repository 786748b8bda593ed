# 150. A restored gateway vouched for replicas that had forgotten a write

## How it showed
A wrong answer, found by reading while the simulator was given restored gateways, and then reproduced. One machine runs a node and the gateway, and a snapshot of it is taken.
A write is acknowledged with a second node, and both machines are lost before the gateway's next query of the manager. The first is restored, however much later. The gateway then vouches
for its node and the third one, and reads the old data. It was in no release.

## Cause
A restore ends the owner's session because its token has been used since, or because its own clock shows a gap. Here no query had used the token, and the clock was set back too.
The manager, whose clock did show the gap, kept a token for ever.

## Fix
The manager also ends a session after 5 s without a query. The gateway then needs a new answer from each chunk before it vouches. A restore within those 5 s with no query in between was part of [bug 267](267-restored-gateway-and-manager.md).

## Test
`a_restored_gateway_cannot_vouch_although_its_session_token_is_unused` in `sim/tests/rollbacks.rs`, which read stale data before the fix. Seeds play it as `Rollback::MemoryAndGateways`.
