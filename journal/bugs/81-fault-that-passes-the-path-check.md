# 81. A fault between a gateway and a leader that passes the path check never moved the lead

## How it showed
The link from a gateway to a leader carried 64 KiB on a new connection, and lost longer messages. A write of 1 MiB waited for as long as that lasted,
against C7. A wrong MTU on Ethernet does not do this, since it fails the check. A faulty firewall could.

## Cause
The gateway asked for another leader only if the path failed an echo of 32 KiB. Otherwise it only replaced its connections. The leader never saw the
write, so it had no reason to resign.

## Fix
When a connection is replaced because nothing has moved on it for 7 s, the next checks of that node echo as much as the stuck write or read carries.
If one fails, the followers get the same check, and one that passes it is asked to lead. A fault on the gateway's own side fails them all, and moves nothing.
The old leader gets the lead back once it passes the check that it failed.

A link that cannot echo the message in 2 s fails these checks too, so they return to 32 KiB after a minute. On such a link the lead still does not move for this fault,
and during that minute it does not move for a wrong MTU either. Connections on which nothing moves are replaced even while the long checks fail.

## Test
`a_leader_that_only_the_gateways_longest_messages_miss_is_replaced` and `a_leader_whose_longest_answers_are_lost_is_replaced_for_as_long_as_that_lasts` in
`node/tests/scenarios/partial_faults.rs` stall without the fix. `a_gateway_whose_own_longest_messages_are_lost_changes_no_leader_and_goes_on_afterwards`
guards against moving the lead in vain.

## What did not work
At first a connection was replaced only after a check had passed. An independent review showed that on a slow link, a second dead connection then stayed
for up to a minute (`connections_that_die_twice_on_a_slow_link_are_replaced_twice`).
