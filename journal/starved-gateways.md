# A gateway that is late everywhere

## The problem
[Among 450 servers](where-the-time-goes.md), four of 15 hosts of quiet volumes had a p99 of 2 to 5 s, and the others under 0.12. Each ran 19 gateways on 4 cores, with about 160 leaders for each.
Later one host alone, beside idle servers, delivered under half of its 1,900 requests a second, and opened 770 connections a second meanwhile. Its profile had handshakes and the router's sweep at the top.

A gateway's timeouts were fixed. After 0.2 s a call sends rounds of probes to both followers, after 1 s it is sent again and has its path checked on a new connection, and after 2 s without a pong all of a node's connections are replaced.
That is right for one late node. When the gateway's own host is late, it happens for every node, and keeps the host late.

## The options
- **Stretch those timeouts** by the median delay of the nodes, as [nodes do](bugs/543-overload-feeds-on-itself.md) for their peers.
- **Check at most four paths at once,** in turn. This was our first guess, since the logs were full of failed checks.

[The patch](starved-gateways.patch) has a switch for each. Eight hosts of 4 cores ran 19 gateways each, against 150 servers. Each host took all four variants in turn, for 8 s at each load, and two hosts had each variant at a time.
The cells have the median and the range over the hosts. The data was read back.

| Pages a second offered to a host | | Neither | Four checks | Stretch | Both |
|---|---|---|---|---|---|
| 17,100 | Delivered | 3,900 (960 to 10,900) | 1,800 (430 to 12,200) | **6,200** (3,500 to 12,000) | 6,700 (2,600 to 8,100) |
| | p99, ms | 1,090 (330 to 5,470) | 1,770 (190 to 6,230) | **390** (170 to 860) | 350 (240 to 1,240) |
| 2,565, straight after | The worst host's p99 | 1,870 | 2,150 | **280** | 1,270 |

Then all servers lost power for 4 s, twice, with half of the hosts on each variant.

| | Neither | Stretch |
|---|---|---|
| The longest wait, s | 20.1 (16.0 to 25.5) | 17.3 (12.3 to 20.6) |

Seven of the eight hosts did better with the stretch. The ranges overlap in every row, since the hosts differ widely.

## The choice
The stretch is kept. The bound on checks gained nothing, so the probes probably cost more than the checks do. Two changes followed these runs, and have run only in virtual time. The stretch also covers asking a stalled chunk's replicas to identify themselves. And a node's delay counts its oldest unanswered ping, since on a busy link the silences are short however late the answers are.

It applies once eight nodes have answered within 2 s, and half of them took 50 ms or more. So nothing changes among fewer nodes, and the simulator, which has at most seven, does not cover it.
**The price** is that a gateway which is late, or has just been paused, takes up to eight times as long to leave a silent leader.

Recovery from a cut is still slow. A host opens about 1,000 connections a second throughout, with or without the stretch. Fewer connections to each node, or resumed TLS sessions, were not tried.
