# 2361. Overwrites crawled on nodes that were all but full

## How it showed
`parvol-bench steady --full --size 512M` delivered 9 to 20% of the log, with a p99 of 21 to 48 ms. Four fifths of a node of 640 MiB leave it only about 5 MiB for writes, because the journal's reserve,
the headroom, the reserve and the standby room take the rest. A large node gets there much later. It is where any node stays once it has filled up, while its databases go on overwriting.

## Cause
We had guessed that writes waited for the journal's commit. That was one cause of four, and removing the first two left the case of 640 MiB as it was. A trace of the grants, in virtual time, showed the others:

| | |
|---|---|
| Entries | A group released them only every 2 MiB, or when the node looked, every 25 ms. Until then they keep the blocks that later writes have replaced |
| The journal and the index | Records lingered for 20 ms, and changes stayed unsettled up to a 16th of a room that writes could not use |
| Compaction | It compared the waste with that same room, 70 MiB. So the waste of the log's appends ate the last 5 MiB, and stayed |
| **Credit** | One write that waited made a node *contended* for 2 s. It then gave credit only on request, and a request is for one write. So a leader got two writes for each round trip, from followers with 8 MiB to spare |

## Fix
The store's three thresholds go by the room that writes may use. A commit does not linger if it frees a quarter of that. A node whose entries hold more than half of it releases each as soon as no member needs it.
A contended node gives a peer twice what it has spent of its last grant. So credit that is unused still comes back, and a busy peer's doubles with each round trip.

`steady`, with uniform pages, on the virtual hardware of the node's scenarios. Cells have the appends a second, of 1,000, and the pages' p99 in ms.

| Chunks; the nodes' MiB | Before | Entries, journal and index | And compaction and credit |
|---|---|---|---|
| 1; 650 | 1,000; 2.3 | 1,000; 2.3 | 1,000; 2.3 |
| 1; 640 | 75; 28 | 72; 26 | 1,000; 2.3 |
| 1; 636 | 87; 25 | 410; 28 | 1,000; 2.4 |
| 200; 530 | 1,000; 56 | 1,000; 2.1 | 1,000; 2.1 |

On the benchmark machine, with a disk each, three runs in turn of `parvol-bench steady --full --through nbd --machines metal --seconds 2 --size 512M --age 1G`. The later build also had [the patch for bursts](../slowest-appends-bursts.patch).

| | % delivered | The log's p99, ms |
|---|---|---|
| Before | 15; 18; 19 | 23.5; 22.4; 22.9 |
| After | 100; 100; 100 | 1.5; 1.5; 1.6 |

The new timing showed a second fault. A leaf that a full store had asked about for a trim was kept in memory only if it had to be read, so the trim's next attempt could find it gone. Now it always is.

## Test
`overwrites_keep_their_pace_on_nodes_that_are_all_but_full`.
