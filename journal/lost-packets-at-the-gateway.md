# A late log append is sent again on a spare connection

## The problem

A database has one log append in flight. If its packet or its answer is lost, nothing follows on that
connection to tell TCP so, and the append waits for a timer. Pages do not suffer in this way, since
the packets behind them bring on a fast retransmit.

## Options

1. Leave it to TCP, with the least retransmission timeout that the kernel allows, which `io` already
   asks for. This is commit 3c8698b.
2. Also send the append again on a second connection once it has taken four times the chunk's
   average, and at least 2 ms. Later appends stay on the new connection. There are at most three
   such copies, and only of transfers up to 8 KiB. Nodes recognise duplicates anyway.

Measured with fio's NBD engine, 1,000 appends of 4 KiB a second for 8 s, through the real gateway to
a stand-in node that answers at once and stores nothing. So the figures are of one hop alone.
Loopback in a network namespace, MTU 1500, offloads off, nftables dropping at ingress. One run each,
on a machine that was compiling (load 9 of 32), which is what the tails without loss show.

| Loss | Option | Dropped | p50, µs | p99 | p99.9 | Maximum |
|---|---|---|---|---|---|---|
| none | TCP alone | 0 | 136 | 322 | 2,114 | 6,526 |
| none | spare connection | 0 | 119 | 305 | 3,359 | 7,206 |
| 0.1% | TCP alone | 53 | 127 | 371 | 19,268 | 28,421 |
| 0.1% | spare connection | 36 | 157 | 334 | 2,408 | 6,516 |
| 1% | TCP alone | 377 | 122 | 16,450 | 25,559 | 47,442 |
| 1% | spare connection | 408 | 155 | 2,310 | 6,455 | 6,745 |

## The choice

The spare connection: only it keeps p99.9 under 10 ms. I had expected TCP alone to cost 200 ms. With
the lowered timeout it costs about 20, which is still two hundred times a local append.

The first version gave a call its quick copies again each time it was sent anew. A node with a full
disk keeps each copy for a while before it refuses it, so that tripled the traffic to the node least
able to take it. A call now has three in its life.

The wait later came to follow the median, and a repeat now also helps between nodes: see
[head-of-line-blocking.md](head-of-line-blocking.md).
