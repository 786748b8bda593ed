# What a lightly loaded node should not do

Among 600 nodes, 10,000 writes a second are 17 for each leader, spread over 27 peers and hundreds of groups. Nothing
is batched and nearly every group is idle, so whatever is done "after some work" is done for every write.

## Needless elections were a race, not starvation
The first 600-node runs held 100,000 to 133,000 elections for 80,000 chunks. The guess was that pings on an overloaded
machine fed on themselves. The logs of 30 nodes said otherwise: 861 needless elections for 4,000 chunks, and no peer was
ever called down. All three members of a new group stood after 40 ms, whoever had its orders first won, and it then
handed over to the preferred leader. Now the others stand back for a second while that node is up (9280882).

| Needless elections | Before | After |
|---|---|---|
| 30 nodes, 4,000 chunks, machine busy (load 60 to 100) | 735, 861 | 20, 37 |
| 600 nodes, 80,000 chunks | 20,000 to 53,000 (busy) | 736, 868 (quiet) |

A restart still has the race, since a node does not store who is preferred. Up to two thirds of the groups are handed
over after a cold start.

## Pings follow the traffic
Any message used to make a link busy for a second, and a busy link is pinged every 50 ms. That is 540 pings a second from
a node that leads 17 writes. Now a link is busy only above 200 messages a second, where pings add a tenth (e8a7ccf). On a
quiet link the gateway notices first: it asks a follower, the follower polls its leader, and that poll brings a ping.
The slow ping every 2 s remains for when nobody asks. A paused quiet leader cost 367 to 427 ms on 3 and 30 nodes.

Counting any received frame as a sign of life was rejected on paper. It would vouch for one direction and not for the
disk, so a deaf leader would stay in office. A timeout that grows after false alarms was not built, as none was seen.

## A leader rests before it settles
About 100 ms after a group's last write, its leader checkpointed and told both followers to. At a few writes a second in
a group, that added four messages and three saves to every other write. It now waits 500 ms unless a follower owes it
something (4db548b, e2c58f1). [separate-machines.md](separate-machines.md) has the only figure, which is within the noise.

## Polling was most of the cost
With all that, a write still cost the nodes 2,672 µs on 3 nodes and 3,396 µs on 600, which left no core free. A profile of
30 nodes had 29% in `sched_yield`, 26% in the wait for sockets and 4% in reading the clock: a loop polled whenever its disk
was busy, also for a lone write or a lazy save. Another 3% walked all 400 replicas every 25 ms.

Now a loop polls only above 1,000 events a second, and the walk covers only replicas that have worked (2614e92).

| Nodes' CPU for a write, µs | Before | After |
|---|---|---|
| 30 nodes, machine busy | 3,560 | 1,169 |
| 3 nodes | 2,672 | 1,552 |
| 600 nodes | 3,396 | 1,377 |

Each is one run. The price is that a lone write on a cold node pays for a wake-up, about 100 µs by [polling.md](polling.md).
That was not measured again.
