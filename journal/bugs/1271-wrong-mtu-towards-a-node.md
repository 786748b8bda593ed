# 1271. A wrong MTU on the way to a node made each chunk wait 4 s

## How it showed
An independent test of the replication core found that [bug 859](859-wrong-mtu-slows-every-read.md) remained if the large packets were lost on the way to the node.
A reader of 300 chunks fell from 300 requests a second to 3-40 for a minute, as in 0.2.0.
With the comparison of [bug 708](708-only-holder-removed-unasked.md), a drain of 300 replicas also took over 100 s in place of 3.

## Cause
The connection for pings stuck too, so the peer was hung up on every 2 s. Each hang-up cancelled the path check, which therefore never failed, and only a failed check kept the peer lost.

## Fix
A peer that was waited for in vain stays lost until a path check *passes*. Each of its pongs asks for one.

## Cost
Such a peer is waited for again after that check, and no longer after its first pong.

## Test
`a_peer_that_answers_only_pings_is_waited_for_once_until_its_path_works` in `node/src/peers/probes.rs`.
