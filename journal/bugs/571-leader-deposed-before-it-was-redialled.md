# 571. A gateway had a leader replaced that it had not yet called again

## How it showed
`connections_that_die_twice_on_a_slow_link_are_replaced_twice` failed under small shifts of timing. With 8 of 100 seeds for its virtual network, a sound leader lost the lead.

## Cause
A gateway that hangs up on a dead connection may call again 5 ms later. The round of probes that came at once therefore left the leader out, and after so long a wait the next was 400 ms away.
If a follower then answered first, the leader seemed to have been out of reach for longer than an election takes, and the follower was asked to lead.
The time for which one leader had been out of reach also counted against its successor, so the lead could go straight back to the faulty node.

## Fix
The next round comes as soon as the leader may be called (`client/src/router/route.rs`). That also ends such a stall 400 ms sooner. That time is now kept for one named leader.

## Test
`replacing_a_dead_connection_changes_no_leader` in `node/tests/scenarios/partial_faults.rs` fails without the fix. The first scenario passed with 200 of 200 seeds.
`a_leader_is_replaced_although_the_connections_that_lose_large_packets_keep_breaking` fails with only the first half of the fix.
