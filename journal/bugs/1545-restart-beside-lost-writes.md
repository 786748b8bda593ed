# 1545. Beside a replica that keeps lost writes, a restart needs a trust

**This bug is open.**

## How it showed
The fix of [bug 1272](1272-advice-destroys-the-last-copy.md) left it. One replica keeps writes that a mistaken trust has lost, no owner vouches, and another node restarts. The chunk waits with all nodes up.

## Cause
A readmission needs every voter to have joined, and the kept replica never does. It could still vote for a candidate of earlier members, so counting its word needs a change of the protocol. None was tried.

## Test
`known_issue_a_restart_beside_the_keeper_of_lost_writes_needs_a_trust` in `crates/storage/node/tests/scenarios/mistaken_trust.rs`.
