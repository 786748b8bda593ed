# 1920. After a power cut, a chunk with a full, log-only replica can wait

**This bug is open.** It loses nothing.

## How it showed
`a_cluster_with_a_full_node_serves_after_it_has_lost_power_under_the_longest_writes` stalled in its round 8 once [witnesses](../witnesses.md) had shifted its timing. Without them it stalls in round 11 under seed 3. Both rounds have writes of an eighth of the longest.

## Cause
All three replicas are untrusted, so the leader serves only once all have joined its term history. The full one lacks four entries that the term history seals, and has no room for them.
No resync can bring them, since the leader applies nothing before the seal. Why its standby room did not cover them was not traced.

## Test
`known_issue_so_it_does_under_shorter_writes` in `node/tests/scenarios/standby.rs`.
