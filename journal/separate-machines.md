# Thirty machines: a starved connection, and 0.54 of linear

The target is that writes a second grow to 0.8 of linear from 3 machines to 30. **It is missed.**

## How it was measured
Thirty virtual machines of 2 cores, with TLS and etcd as in `docs/deploy.md`. For each there was one 2 TB volume and one
core for its client, which wrote skewed 16 KiB pages, 64 in flight. Figures are the mean of seconds 11 to 40 of a single run, and
the histories were judged. The network was tunnelled by a process on each machine, with a round trip of at least 2 ms, and
the host took 10 to 40% of each machine's time. So the same thirty machines ran as ten clusters of 3, three of 10 or one of 30.

| Machines | Writes a second | For each | Of linear |
|---|---|---|---|
| 3 | 7,399 (8,010 with the rest idle) | 2,466 | 1 |
| 10 | 18,444 | 1,844 | 0.75 |
| 30 | 36,259, and 31,373 again | 1,209 | 0.49, 0.42 |

## A bug: one connection could starve for ten seconds
On thirty, some clients got a fifth of what others did, and nothing at all for seconds on end, though no node was
called down. Lost packets were the first guess. `ss` showed a closed window instead: the slowest node had not read one
connection for ten seconds. When its disk was behind, it offered room to the waiting connections in the order of their
opening, and the oldest took it all. With three nodes there are too few connections to see it. Room now goes to the one
that has waited longest (ff82e2a), and a test floods one connection to show it.

## The profile
| Of one core, on a typical node | 3 machines | 30 |
|---|---|---|
| parvol | 51%, or 205 µs a write | 37%, or 305 µs |
| the tunnel | 32%, or 130 µs | 36%, or 295 µs |

The machines were 10 to 20% idle at both sizes. No function had over 2.5% of the samples. What grows is the cost of
packets, and the likely reason is batching. A client's 64 writes share 3 connections in the small cluster and 30 in the
large one, and a leader's entries 2 against 29, so one send carries several messages there and one here. All clients
also queue at whichever machine is slowest.

## What was tried, on 30
| | Writes a second | Of linear | Slowest and fastest client | Seconds in which a client got nothing |
|---|---|---|---|---|
| At first | 36,259; 31,373 | 0.49; 0.42 | 369 to 2,106 | 78; 94 of 900 |
| Fewer messages: leaders rest before they settle | 38,425 | 0.52 | 521 to 2,184 | 37 |
| That, and fewer peers: cells of 8 | 48,888 | 0.66 | 862 to 2,814 | 60 |
| **Rest, and fair turns** | **40,274** | **0.54** | **1,181 to 1,433** | **0** |

"Of linear" is against the first table's 3. The code of the last row was also run on 3 and on 10, and with cells of 8, but
the records of 27 of the 30 clients were lost. The other three averaged 2,081, 1,742 and 1,777 writes a second each,
against 1,195 in the last row. Those are too few to replace the figures above.

Cells of 8 were only `CELL_NODES` changed. They do not reach the target either, and [placement.md](placement.md) gives their
price: rebuilds three times as long. Cells stay at 32. That also bounds the loss, since a node has no more peers among 600 than
among 30, and a client has by then about one write on each connection. That is reasoning: nothing larger was run.

Not tried: a network that does not spend the nodes' own cores, and moving leaders off a slow machine.

## Questions that one machine cannot answer
1. Does the present store keep every acknowledged write when one machine, or every machine at once, loses power under load? Three storage machines and one for the clients suffice.
2. Do thirty machines now carry 0.8 of ten times what three do? On one machine thirty nodes share cores and a kernel, and a packet costs a fraction of what it does between machines.
3. The first question again for e54471b, whose pacing of writes and saved state differ.

## Power cuts
Storage machines had 2 cores, TLS and ext4. Each volume had 200 chunks and took `parvol-faults load --reach-mib 1`: reads, writes and trims of every size.
A cut kills a machine's programs without closing their connections, and drops what its file system has not synced. **It keeps direct writes that have ended, and tears no block.**
So it tests recovery, the growth of the store's file and etcd, but would not show a missing sync of a payload. No machine rebooted.

| Code; machines | Cuts | What the clients saw | Requests judged |
|---|---|---|---:|
| 98da1fd; 3, each also with a manager and etcd; 3 volumes flat out | Each machine once, for 6 to 8 s | No second without answers | |
| | All three for 3 s, five times, once while one was catching up | Stalls of 3 to 5 s, and no error | 344,510 |
| | All three, and then the gateways were killed | The 192 requests in flight got no answer. Of their 114 writes, 11 were seen to have landed | 90,289 |
| The changes of 00801e5; 30; 30 volumes at 300 requests a second | One machine, for 8 s | No dip | |
| | All thirty for 4 s, twice | Stalls of about 6 s, and no error | 730,926 |
| e54471b; 3, as in the first row | One machine twice; all three four times, once while one was catching up | As in the first two rows | 253,597 |

All 39 histories passed, and `volume verify` found every volume's replicas equal.

## The second run
The set-up was the first run's, but with ten client machines of 4 cores, and the metadata in a file. Each run had new stores and lasted 20 s, of which the last 15 count.
The load was `parvol-faults load --mix skewed --reach-mib 1`, in which one request in sixteen is a read. One binary had [the switches](cost-of-peers.md) for every row.
The host took 6 to 21% of the mean machine's time, and up to 48% of one's. All 360 histories passed.

| | Thousands of requests a second, as ten clusters of 3 | As one of 30 | Of linear | Nodes' CPU a request, µs, 3 / 30 | Whole machines' |
|---|---|---|---|---|---|
| Before | 68.0 | 28.8, 30.8 | 0.42, 0.45 | 253 / 455, 418 | 617 / 1,406, 1,292 |
| With the two changes to challenges | | 33.7 | | / 391 | / 1,206 |
| **And fewer pings, as kept** | **74.9, 72.3** | **31.8, 38.0, 31.8** | **0.43, 0.52, 0.43** | 232, 238 / 424, 345, 420 | 567, 565 / 1,264, 1,063, 1,246 |
| And long turns | | 40.3 | | / 320 | / 985 |
| And long turns, at most one in 2 ms | 78.7 | 42.6 | 0.54 | 175 / 273 | 452 / 909 |

**The target of 0.8 is still missed, and the ratio's gain is within the noise.** Two thirds of a machine's time went to things other than the node, mainly the tunnel, whose cost follows the number of packets.
[Few messages can share one](cost-of-peers.md#the-distance-left) among 29 peers. The machines also differ: the slowest client of a small cluster got about half of what the fastest did,
and in one large cluster every volume depends on the slowest machines. Nodes found themselves slow and handed over 5 to 17 times in such a run.

**Another thirty machines did much worse.** They were slower, with a round trip of 3 ms against 1. As clusters of 3 the earlier code carried 41,200 requests a second, and as one of 30 it fell within six seconds from 23,000 to 9,500, or 0.23 of linear.
With a forerunner of the kept changes it held 23,000, or 0.56. Those are single runs. The script's machines fell out of step, so the first was wiped before it had read everything back, and three later runs were lost.
Seven runs before them had restarted the nodes on used stores, where resyncs went on, and gave 9,000 to 25,000. They are not comparable.

Not tried: a network that does not spend the nodes' own cores.

## Questions for 0.4
4. Where does the main job's time go among 600 servers and 400 volumes, and what breaks first beyond it? One machine has the cores for a thirtieth of that load.
5. The first two questions again, under the busy volume's load through a mount.
6. Do stretched timeouts, and a bound on path checks, end the storm of a starved gateway? That needs over a hundred leaders for each volume, on cores of their own.

[Where the time goes](where-the-time-goes.md) and [starved-gateways.md](starved-gateways.md) have the answers.

## Questions for 0.5
They need 600 servers and 400 volumes, or the nearest to that, on the code that no longer collapses under overload. One machine has neither the cores for that load nor separate hosts to starve.

7. Does the main job run within twice the limit on all machines?
8. Is the quiet volumes' p99 no worse than the busy ones'?
9. Do all volumes attach in 10 s? If not, what does the manager do meanwhile?
10. After a power cut of all servers, are all volumes back within 10 s of the servers?
