# 808. With a long `peer_timeout`, a moved node was refused as a duplicate

## How it showed
A developer found it by reading, after [bug 802](802-moved-nodes-refused-for-good.md). A machine dies without closing its connections, and its disk is started at another address within `peer_timeout`.

## Cause
Peers reported that they reached the dead process for the whole of that timeout, and the manager took 5 s of such reports for proof.

## Fix
A node reports a peer as reached only for 4 s after its last pong, whatever the timeout. The proof takes 8 s of such reports, which allows for a late one. So a duplicate of a node that only its peers reach is refused 3 s later.

## Test
`a_silent_peer_is_not_reported_as_reached_for_the_whole_of_a_long_timeout` in `node/tests/scenarios/restarts.rs`.
