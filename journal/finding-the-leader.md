# The gateway searches with probes, and keeps payloads until it knows

## The problem

Failover time is what the client sees, for 130 chunks at once. The gateway must tell a dead node
from a slow one in about 250 ms, without a message while idle, and without making an overloaded node
worse by sending it everything again.

## Options

Only the last was built; the others fail on a case that is now a test in
`crates/gateway/client/tests/volume/failover.rs`.

| Option | What goes wrong |
|---|---|
| Each request has a timeout, then tries the next replica | The timeout is either too long for a failover or too short for 32 MiB on a busy disk. Every retry carries the payload, to followers too. |
| Close a silent node's connections and start again | A node that was only short of a processor for 300 ms gets every payload twice. |
| Search with the fence, which is cheap and may be repeated | A deposed leader answers a repeated fence from memory, so the gateway would swing between it and the real one. |
| Pings judge the node; probes find the leader; payloads wait | |

A node that owes an answer and is quiet for 25 ms is pinged, and is unreachable 200 ms later. Its
connections stay open for 2 s more. A chunk whose leader is unknown, unreachable, or has answered
nothing for 200 ms asks all its other replicas for the extents of one sector. Only a leader that a
majority confirms answers that. Rounds come at an eighth of the time waited so far.

In virtual time, with 130 chunks and scripted nodes whose election takes 40 ms, the tests hold the
client to these bounds, and to sending each payload to the new leader exactly once:

| The leader | Until all 130 writes are answered |
|---|---|
| is killed | under 60 ms |
| is paused, or answers only pings | under 260 ms |
| is cut off from the gateway alone, so that a follower is asked to lead | under 750 ms |

On real processes: three nodes on one machine, 390 chunks, one 4 KiB write in flight to each through
libnbd, about 25,000 a second. A node that led 130 of them was struck, each node once in each way. The
machine was overloaded with other work (load 30 to 44 on 32 cores), and I did not count holes.

| The node | The longest wait of any write, in three runs |
|---|---|
| is killed | 0.027, 0.029 and 0.203 s |
| is paused | 0.38, 0.43 and 0.43 s |

## What remains

A node answers only the last copy of a command that reached it, and that can be an old copy from a
connection that the gateway has closed. So even a live node is sent a call again: a page after 1 s, a
large transfer after 8 s, doubling, and never while the connection has bytes unsent.
