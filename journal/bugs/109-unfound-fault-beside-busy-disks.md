# 109. A leader whose fault passes the path check stays while its peers are busy

## How it showed
A test for [bug 99](99-suspect-leader-that-cannot-copy.md). A leader's links to both followers carry 64 KiB on a new connection and lose longer messages, while another
chunk's writes saturate the followers' disks. A write of 1 MiB waits for as long as both last. A wrong MTU on Ethernet does not do this, since it fails the check.

## Cause
A leader that commits nothing does not resign while a peer is busy (`has_reason_to_wait` in `node/src/health/watchdog.rs`). A busy follower stops reading payloads
from its sockets, and to the sender that looks the same as a link that loses them.

## Fix
A leader that waits for a follower sends a keep-alive down each connection for entries. The follower answers it, and sends one unasked on any connection that it is holding back.
A follower no longer counts as busy once one connection has been mute for 3 s, so the connections are replaced and then the leader resigns.

## Test
`a_leader_whose_fault_passes_the_path_check_gives_way_while_the_disks_are_saturated` in `node/tests/scenarios/giving_way.rs`, which was an expected failure.

## What did not work
These were judged on paper. A time limit would change the leaders of a cluster that is merely busy. A longer path check fails on a link that is only slow, and passes beside a dead
connection. A flag for each peer would be set by other chunks' small entries, which do get through.
