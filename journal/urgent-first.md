# Letting an append pass the pages in a node's step, and another allocator

## The problem

With many chunks an append [queues behind pages at every hop](where-the-time-goes.md): it spends 320 µs in the nodes' loops, against 127 with no pages. A disk takes 27,000 writes a second from 100 volumes, and the goal is 40,000.
**Nothing here moved the log's p99, and the goals are still missed.** Figures are from the benchmark machine, in the waived mode, with TLS, and read back. Times are in µs.

## The roofline

A node's loop spends about 30 µs on a page, for about 50,000 instructions. So it mostly waits for memory. In [the rig](short-path.patch), with 300 chunks, a write misses the second cache about 900 times on three nodes.
No function has a tenth of those: `Replica::advance` has 73, the prefetch of a group 52, and the index's `put` 79 with all that it calls. In a profile of real processes no function of ours has 2%, and the allocator has 5 to 11.

If the loops made an append wait for nothing, it would gain 190 of 900 at the median. 40,000 writes a second leave 25 µs for each, where the loop now takes 37. That needs a group's state in a few lines of the cache, which no local change gives.

## The order of a step

[The patch](urgent-first.patch) has these switches, and a driver that changes them on one running cluster: `steady` through a mount, over 190 chunks, with a disk each. Each of three clusters had four random turns of 1 s for each row.
A cell is the median of those four.

| | The log's p50 | Its p99 | The pages' p50 |
|---|---|---|---|
| **As it is** | 681; 678; 776 | 1,128; 1,217; 1,460 | 1,940; 2,025; 2,346 |
| A step ends at the first news for an urgent write, and advances only those groups. The next step may not | 704; 741; 777 | 1,244; 1,172; 1,448 | 2,036; 2,104; 2,492 |
| That, and a step advances at most four other groups | 692; 716; 802 | 1,098; 1,204; 1,448 | 2,198; 2,359; 2,743 |
| At most two, and it takes no more events once it has two | 681; 712; 776 | 1,152; 1,217; 1,394 | 2,449; 2,626; 3,743 |
| No prefetching | 700; 715; 824 | 1,204; 1,165; 1,506 | 2,126; 2,058; 2,804 |
| The loop copies pages, and no worker | 685; 739; 810 | 1,184; 1,264; 1,472 | 1,888; 1,878; 2,258 |
| The leader writes before it sends | 696; 735; 824 | 1,252; 1,237; 1,544 | 1,950; 2,114; 2,504 |
| No pacing but the hold while an append is in flight | 720; 784; 819 | 1,257; 1,343; 1,573 | 1,570; 1,722; 1,808 |

We expected the first three to take 150 off the median. They took nothing, and the pages paid for the shorter steps. Why was not traced: each extra step also sends, which may cost an append what it gains.
So none was kept. Prefetching, sending first and the forecast each gave a lower median on all three clusters, by 2 to 14%, so none was deleted.

**Compare on one cluster.** An earlier run of `parvol-bench` gave each variant a cluster of its own. The second row then had a p99 of 1,901, 2,031 and 2,520, against 1,976, 2,868 and 2,688, and looked like a gain.

## The allocator

`parvol-bench --volumes --dir /dev/shm --machines metal --rounds 1 --seconds 1 --age 2G`, three times in turn. Compare only within a half of the table.

| | Flat out, thousands a second | 200 a second each: p99, ms |
|---|---|---|
| The C library's | 27.2; 27.7; 26.0 | 8.6; 7.5; 9.3 |
| [mimalloc 3](urgent-first-mimalloc.patch), in nodes and gateways | 29.0; 29.0; 32.5 | 9.3; 8.4; 4.6 |
| The same without huge pages | **31.3; 28.9; 31.2** | 5.5; 5.1; 4.7 |
| | | |
| Before the next row | 28.3; 25.2; 25.1 | 6.0; 7.2; 8.9 |
| Fewer large and shrinking allocations, which is in | 27.0; 26.7; 27.0 | 5.1; 18.7; 6.6 |

The last row is within the noise. mimalloc gains about an eighth here, and nothing for one volume through a mount. **It is not in,** for two reasons that can be removed:

- Its switch against huge pages turns them off for the whole process, and so for the database that a mount starts. Building it with `MI_NO_THP` should avoid that.
- It returns memory after a second, and we did not measure what that does to an idle node or to the tests that bound a process's peak.

## Not built

Payload handles and one ack for all groups are [worth 2 to 3% each](short-path.md#what-failed-or-was-not-built). Named waits matter only while credit is short. That is rarer since [bug 2361](bugs/2361-overwrites-crawl-on-nodes-that-are-all-but-full.md),
but a group that waits is still tried every millisecond. A node also builds its whole report on the loop, which was not timed with thousands of replicas.
