# 86. A leader without descriptors keeps a chunk beside an incomplete follower

## How it showed
In one seed of the simulator, no takeover of the chunk ended for as long as its leader had no file descriptors.

## Cause
The leader served with a full, incomplete follower, on connections that were already open. It could not call the other follower, so it checked no path,
and the incomplete one, which cannot be handed the lead, stayed with it. New gateways could not connect.

## Fix
A follower that a gateway asks to lead also checks its own path to the leader (`node/src/health/preferred_leader.rs`). If that fails, it helps to elect the
third voter. A leader that is only busy or full passes the check.

## Test
`a_leader_without_descriptors_loses_its_chunk_beside_a_log_only_follower` in `sim/tests/scenarios/`. Without the fix, a takeover had not ended after a minute.
