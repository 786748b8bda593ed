# 86. A leader without descriptors keeps a chunk beside an incomplete follower

## How it showed
In one seed of the simulator, no takeover of the chunk ended for as long as its leader had no file descriptors.

## Cause
The leader served with a full, incomplete follower, on connections that were already open. It could not call the other follower, so it checked no path,
and the incomplete one, which cannot be handed the lead, stayed with it. New gateways could not connect.

## Fix
Not fixed. Restarting the leader's node should end it.

## Test
`known_issue_a_leader_without_descriptors_keeps_its_chunk_beside_an_incomplete_follower` in `sim/tests/scenarios.rs` is expected to fail.
